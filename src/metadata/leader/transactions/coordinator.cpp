#include "metadata/leader/transactions/coordinator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/error_table.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/whiteout.h"
#include "metadata/apply.h"
#include "metadata/leader/transactions/known_fields.h"
#include "metadata/operations/mutations.h"
#include "metadata/snapshots/snapshot_service.h"
#include "metadata/writers/evicted_hosts.h"
#include "metadata/writers/host_table_logger.h"
#include "metadata/writers/writer_updates.h"
#include "rpc/wire_clock.h"
#include "runtime/run_with_timeout.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

// An undisturbed rename needs at most this many: its target entry, then the object found there.
constexpr int kMaxUndisturbedPrepareRounds = 2;
constexpr int kMaxOutdatedRecalls = 2;

constexpr runtime::Duration kMinBackoff = std::chrono::milliseconds(1);
constexpr runtime::Duration kMaxBackoff = std::chrono::milliseconds(32);

constexpr std::string_view kCommitWait = "commits";
constexpr std::string_view kWriterWait = "writers with unstored data";

}  // namespace

Coordinator::Coordinator(LeaderTerm& term, AttemptRegistry& registry, WriterMonitor& writers,
                         SubtreeBarriers& subtrees, const proto::Request& request,
                         Priority priority, std::optional<GroupId> directory_partition)
    : term_(term),
      registry_(registry),
      command_(arena_.create_message<proto::PartitionCommand>()),
      mutation_(keep_known_fields(request.mutation(), arena_)),
      request_(request),
      plan_(*command_.mutable_mutate()->mutable_plan()),
      barrier_(term, writers, subtrees, mutation_),
      deadline_(term.shard.make_deadline()),
      expiry_time_(rpc::decode_deadline(request.expiry_milliseconds())),
      priority_(priority),
      waiter_(term.wait_queue, priority_, deadline_),
      cycle_detector_(term.shard, priority_),
      move_slot_(term.shard.move_admission) {
  command_.mutable_mutate()->unsafe_arena_set_allocated_mutation(borrow_message(mutation_));
  plan_.set_is_out_of_space(term.shard.options.is_out_of_space(term.state.partition));
  if (plan_.is_out_of_space() && term.state.epochs.get_snapshot_count() != 0)
    plan_.set_lacks_snapshot_space(needs_snapshot_space(mutation_));
  plan_.set_writer_barrier_index(barrier_.get_barrier_index());
  add_host_epoch(term, request, plan_);
  if (directory_partition) plan_.set_directory_partition(to_underlying(*directory_partition));
}

// A barrier can revoke a writer, so a caller without permission must not run one. The plan has the
// refusal, because the mutation must then fail even if the permissions change before it is applied.
Task<Result<void>> Coordinator::run_if_authorized(Task<Result<void>> barrier) {
  Result<void> status = check_host_epoch(term_.state, mutation_, plan_);
  if (status) status = barrier_.authorize_operand();
  if (status) co_return co_await std::move(barrier);
  if (status.has_error(Error::kConflict)) co_return Error::kOverloaded;
  plan_.add_flushed_objects()->set_error(encode_status(status));
  co_return {};
}

Task<Result<proto::ReplyRecord>> Coordinator::run() {
  // The size lease of a refused attempt would delay the commits for which this one waits.
  if (request_.size_lease().number() != 0 && term_.is_active() &&
      !term_.state.sessions.find_reply(mutation_.id())) {
    term_.size_leases.release_lease(request_);
  }
  if (barrier_.has_unflushed_operand()) {
    const auto status = co_await run_if_authorized(barrier_.flush_operand());
    profile_.record_wait(kWriterWait);
    if (!status) co_return status.error();
  }
  if (!mutation_.has_set_file_lock() && !change_.is_ready()) {
    const auto status = co_await change_.wait_until_ready();
    profile_.record_wait("the leases of the previous leader");
    if (!status) co_return status.error();
  }
  runtime::EventLoop& loop = term_.shard.loop;
  for (runtime::Duration backoff = kMinBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    auto reply = co_await run_attempt();
    if (reply) end_attempt();
    // After kInterrupted the commit may still happen, so the attempt must not be called aborted.
    if (reply || reply.has_error(Error::kInterrupted)) co_return reply;
    const auto status = co_await abort_attempt();
    profile_.record_wait(kCommitWait);
    if (!status) co_return status.error();
    if (!reply.has_error(Error::kConflict)) co_return reply;
    ++term_.shard.counters.transaction_restarts;
    const auto jitter = loop.generate_random() % static_cast<std::uint64_t>(backoff.count());
    co_await runtime::sleep_for(loop, runtime::Duration(jitter));
    profile_.record_wait("restarts after conflicts");
  }
}

Task<Result<proto::ReplyRecord>> Coordinator::run_attempt() {
  std::optional<Lock> blocking_lock;
  bool is_just_validated = false;  // A validation may outlast the deadline.
  if (is_expired()) co_return Error::kOverloaded;
  while (term_.is_active()) {
    // The sender adds the latency of a refusal to the next lifetime. So a request with a short one
    // is refused only at its proposal, and that latency covers a whole attempt.
    if (is_expired() && (request_.lifetime_milliseconds() == 0 || staged_attempt_))
      co_return Error::kOverloaded;
    if (auto reply =
            staged_attempt_ ? staged_attempt_->try_commit(command_.mutate()) : std::nullopt) {
      plan_.clear_attempt();
      co_return std::move(*reply);
    }
    if (!std::exchange(is_just_validated, false) &&
        term_.shard.loop.get_monotonic_time() >= deadline_) {
      hit_probe<"transaction.attempt_timed_out">();
      co_return Error::kUnavailable;
    }
    if (const auto file = find_exclusive_operand(term_.state, mutation_);
        file && plan_.flushed_objects().empty()) {
      const auto status = co_await run_if_authorized(barrier_.revoke_exclusive_writer(*file));
      if (!status) co_return status.error();
      continue;
    }
    Prerequisites prerequisites = find_prerequisites();
    if (blocking_lock) prerequisites.blocking_lock = std::exchange(blocking_lock, std::nullopt);
    if (unflushed_object_) prerequisites.unflushed_object = std::exchange(unflushed_object_, {});
    if (!prerequisites.are_met()) {
      is_just_validated = prerequisites.unchecked_move.has_value();
      const std::string_view cause = describe_prerequisites(prerequisites);
      const auto status = co_await satisfy_prerequisites(std::move(prerequisites));
      profile_.record_wait(cause);
      if (!status) co_return status.error();
      continue;
    }
    if (staged_attempt_) staged_attempt_->unstage();
    SizeLeases::Admission admission(term_.size_leases, request_);
    if (!admission.is_ready()) {
      const auto status = co_await admission.wait_until_ready();
      profile_.record_wait("size leases");
      if (!status) co_return status.error();
    }
    if (!mutation_.has_set_file_lock() && !change_.is_ready()) {
      const auto status = co_await change_.wait_until_ready();
      profile_.record_wait("lease recalls");
      if (!status) co_return status.error();
    }

    auto applied = co_await term_.propose_before_expiry(command_, expiry_time_);
    profile_.record_wait(kCommitWait);
    if (!applied) co_return applied.error();
    auto& outcome = std::any_cast<MutateOutcome&>(*applied);
    commit_ = std::move(outcome.commit);
    if (outcome.reply) co_return std::move(*outcome.reply);
    hit_probe<"transaction.conflict_at_commit">();
    blocking_lock = std::move(outcome.blocking_lock);
    if (!blocking_lock && plan_.has_recalled()) count_outdated_recall();
  }
  co_return Error::kNotLeader;
}

void Coordinator::extend_expiry(const proto::Request& retry) {
  expiry_time_ = std::max(expiry_time_, rpc::decode_deadline(retry.expiry_milliseconds()));
}

bool Coordinator::is_expired() const {
  return term_.shard.loop.get_monotonic_time() >= expiry_time_;
}

Task<Result<void>> Coordinator::abort_attempt() {
  if (staged_attempt_) {
    const auto status = co_await staged_attempt_->wait_until_unstaged();
    if (!status) co_return status;
    staged_attempt_.reset();
  }
  end_attempt();
  co_return {};
}

void Coordinator::end_attempt() {
  if (!plan_.has_attempt()) return;
  registry_.end_attempt(plan_, std::exchange(commit_, std::nullopt));
  plan_.clear_attempt();
  plan_.clear_prepared_steps();
  plan_.clear_ancestor_checks();
  prepare_round_count_ = 0;
  is_first_attempt_ = false;
}

Prerequisites Coordinator::find_prerequisites() {
  Execution execution(term_.state, mutation_.credentials(), plan_,
                      VisibleCommits(term_.pending_commits));
  const auto result = plan_mutation(mutation_, execution, Timestamp());
  if (result && result->has_error(Error::kConflict) &&
      !term_.state.sessions.find_reply(mutation_.id())) {
    Prerequisites prerequisites = execution.take_prerequisites();
    stages_next_round_ = prerequisites.allow_staging() && can_stage(execution.get_local_steps());
    if (stages_next_round_) begin_staging_recall(execution.take_local_steps());
    if (!prerequisites.are_met()) return prerequisites;
  }
  begin_recall(result, execution);
  return {};
}

void Coordinator::begin_recall(const std::optional<MutationResult>& result,
                               const Execution& execution) {
  plan_.clear_recalled();
  change_.begin_recall([&] {
    proto::Plan::Recalled& recalled = *plan_.mutable_recalled();
    if (!result) {
      return list_changed_items(execution, mutation_, outdated_recall_count_ > 0, recalled);
    }
    if (!result->has_value()) return LeaseItems();
    return list_changed_items(term_.state, execution.get_local_steps(), recalled);
  });
}

// A staged attempt holds locks from its start, so it can wait neither for an older request nor
// behind a claim. A contended mutation therefore takes two rounds.
bool Coordinator::can_stage(const Steps& local_steps) const {
  if (mutation_.has_purge_entry()) return false;  // It locks no entry.
  // Unstaging would also drop the intent of the whiteout, which is in this partition.
  if (leaves_whiteout(static_cast<RenameMode>(mutation_.rename().mode()))) return false;
  const ShardContext& shard = term_.shard;
  return shard.options.commits_in_parallel && is_first_attempt_ && !plan_.has_attempt() &&
         !mutation_.has_retag() && !plan_.locks_home_entries() && !move_slot_.is_acquired() &&
         std::ranges::none_of(
             local_steps, [this](const Step& step) { return term_.wait_queue.is_claimed(step); });
}

// Once it is staged, the attempt may change every entry that it has inspected.
void Coordinator::begin_staging_recall(Steps local_steps) {
  plan_.clear_recalled();
  change_.begin_recall([&] {
    for (Step& step : local_steps) {
      if (const std::string* name = step.get_entry_name()) step.kind = Step::SetEntry{*name, {}};
    }
    return list_changed_items(term_.state, local_steps, *plan_.mutable_recalled());
  });
}

// Locked entries keep their objects from the recall to the commit. A creation changes no object.
void Coordinator::count_outdated_recall() {
  if (++outdated_recall_count_ > kMaxOutdatedRecalls && !mutation_.has_create()) {
    plan_.set_locks_home_entries(true);
  }
}

std::string_view Coordinator::describe_prerequisites(const Prerequisites& prerequisites) const {
  if (prerequisites.unflushed_object) return kWriterWait;
  if (prerequisites.blocking_lock) return "other transactions";
  if (prerequisites.marks_directory && !move_slot_.is_acquired()) return "other directory moves";
  return prerequisites.missing_steps.empty() ? "the cycle check" : "prepares";
}

Task<Result<void>> Coordinator::satisfy_prerequisites(Prerequisites prerequisites) {
  if (prerequisites.unflushed_object) return flush_object(*prerequisites.unflushed_object);
  if (prerequisites.blocking_lock) {
    return term_.wait_for_lock(waiter_, std::move(*prerequisites.blocking_lock),
                               {.attempt = get_attempt(plan_),
                                .holds_locks = plan_.has_attempt(),
                                .needs_resolution = prerequisites.needs_resolution});
  }
  if (prerequisites.marks_directory && !move_slot_.is_acquired()) return acquire_move_slot();
  if (!prerequisites.missing_steps.empty()) {
    return prepare_steps(std::move(prerequisites.missing_steps));
  }
  return validate_ancestors(*prerequisites.unchecked_move);
}

Task<Result<void>> Coordinator::flush_object(EntryTarget object) {
  if (const auto status = co_await abort_attempt(); !status) co_return status;
  std::optional<Result<void>> verdict;
  if (const std::chrono::milliseconds timeout{mutation_.rename().max_barrier_milliseconds()};
      timeout.count() != 0) {
    verdict = co_await runtime::run_with_timeout(term_.shard.loop, timeout,
                                                 barrier_.flush_object(object, deadline_));
  } else {
    verdict = co_await barrier_.flush_object(object, deadline_);
  }
  // Like a verdict, this refusal is committed, so that no other transmission can succeed.
  const Result<void> status = verdict.value_or(Error::kWouldBlock);
  if (verdict && !status && !is_publication_error(status.error()) &&
      status.error() != Error::kWriterRevoked)
    co_return status;
  proto::Plan::FlushedObject& flushed = *plan_.add_flushed_objects();
  flushed.set_object(to_underlying(object.id));
  flushed.set_error(encode_status(barrier_.convert_verdict(status)));
  co_return {};
}

// An exchange learns only from an intent that its target is a directory. It releases that intent
// first, because the moves that have the slots may be waiting for its lock.
Task<Result<void>> Coordinator::acquire_move_slot() {
  if (const auto status = co_await abort_attempt(); !status) co_return status;
  co_await move_slot_.acquire(priority_);
  deadline_ = term_.shard.make_deadline();
  waiter_.set_deadline(deadline_);
  co_return {};
}

Task<Result<void>> Coordinator::prepare_steps(std::vector<Step> steps) {
  for (const Step& step : steps) {
    if (term_.shard.partition_monitor.is_unavailable(get_partition(step.object))) {
      co_return Error::kUnavailable;
    }
  }
  if (++prepare_round_count_ > kMaxUndisturbedPrepareRounds && !plan_.locks_home_entries()) {
    hit_probe<"transaction.home_entries_locked">();
    plan_.set_locks_home_entries(true);
    // Unstaging later would also drop the intents on those entries.
    if (staged_attempt_) staged_attempt_->unstage();
    co_return {};
  }
  const bool is_first_round = !plan_.has_attempt();
  if (is_first_round) {
    if (move_slot_.is_acquired() && co_await cycle_detector_.prove_cycle(mutation_, steps.back())) {
      plan_.set_cyclic_directory(to_underlying(steps.back().object));
      co_return {};
    }
    const auto contended_step = std::ranges::find_if(steps, [this](const Step& step) {
      return contended_lock_ && step.get_lock() == contended_lock_;
    });
    if (contended_step != steps.end()) steps = {*contended_step};
    encode(registry_.begin_attempt(), *plan_.mutable_attempt());
  }
  const bool is_only_lock = is_first_round && steps.size() == 1 && !stages_next_round_;

  std::vector<Task<Result<void>>> prepares;
  prepares.reserve(steps.size() + 1);
  // This comes first, so that its Error::kInterrupted is not hidden by another error.
  if (stages_next_round_) prepares.push_back(stage_attempt());
  for (const Step& step : steps) prepares.push_back(prepare_step(step, is_only_lock));
  for (const auto& status : co_await runtime::when_all(term_.shard.loop, std::move(prepares))) {
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> Coordinator::stage_attempt() {
  if (!change_.is_ready()) {
    const auto status = co_await change_.wait_until_ready();
    // If a prepare has overtaken the recall, the commit entry takes no longer than staging would.
    if (!status || !plan_.prepared_steps().empty()) co_return status;
  }
  encode(priority_, *command_.mutable_mutate()->mutable_staging_priority());
  auto proposal = term_.propose_before_expiry(command_, expiry_time_);
  command_.mutable_mutate()->clear_staging_priority();
  const auto applied = co_await term_.shard.partition_monitor.watch_partition(term_.state.partition,
                                                                              std::move(proposal));
  if (!applied) co_return applied.error();
  if (std::any_cast<bool>(*applied)) staged_attempt_.emplace(term_, registry_, *get_attempt(plan_));
  co_return {};
}

Task<Result<void>> Coordinator::prepare_step(const Step& step, bool is_only_lock) {
  proto::Request request = make_request(get_partition(step.object));
  request.set_sender_time(protocol::encode_time(term_.skip_policy.get_remote_time()));
  proto::PrepareRequest& prepare = *request.mutable_prepare();
  *prepare.mutable_attempt() = plan_.attempt();
  encode(priority_, *prepare.mutable_priority());
  *prepare.mutable_credentials() = mutation_.credentials();
  encode(step, *prepare.mutable_step());
  prepare.set_is_staged(stages_next_round_ || staged_attempt_);
  // The intents of a staged attempt commit it, also if this leader fails.
  if (prepare.is_staged() && expiry_time_ != runtime::kNoDeadline) {
    request.set_expiry_milliseconds(rpc::encode_clock(expiry_time_));
  }
  prepare.set_is_only_lock(is_only_lock);
  request.set_requires_writer_barrier(barrier_.is_publication() && step.is_publication() &&
                                      find_flushed_object(plan_, step.object) == nullptr &&
                                      !is_planted(PlantedBug::kNoRemoteWriterBarrier));
  for (const proto::LeaseRequest& lease : request_.leases()) {
    if (lease.partition() == request.group()) *request.add_leases() = lease;
  }

  const auto response =
      co_await term_.shard.partition_monitor.call_partition(std::move(request), deadline_);
  if (response.has_error(Error::kFlushRequired)) {
    unflushed_object_ = {step.object, ObjectType::kFile};
    co_return Error::kConflict;
  }
  if (response.has_error(Error::kConflict)) contended_lock_ = step.get_lock();
  const bool partition_exists = !response.has_error(Error::kStale);
  if (!response && partition_exists) co_return response.error();

  auto& prepared = *plan_.add_prepared_steps();
  encode(step, *prepared.mutable_step());
  if (partition_exists) {
    *prepared.mutable_reply() = response->prepare();
  } else {
    prepared.mutable_reply()->mutable_result()->set_error(to_underlying(Error::kStale));
  }
  co_return {};
}

Task<Result<void>> Coordinator::validate_ancestors(DirectoryMove move) {
  const auto is_cycle = co_await cycle_detector_.detect_cycle(move, *get_attempt(plan_));
  if (!is_cycle) co_return is_cycle.error();
  auto& ancestor_check = *plan_.add_ancestor_checks();
  ancestor_check.set_directory(to_underlying(move.directory));
  ancestor_check.set_new_parent(to_underlying(move.new_parent));
  ancestor_check.set_is_cycle(*is_cycle);
  co_return {};
}

}  // namespace tetherfs::metadata
