#include "metadata/leader/coordinator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "metadata/apply.h"
#include "metadata/operations/mutations.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

// An undisturbed rename needs at most this many: its target entry, then the object found there.
constexpr int kMaxUndisturbedPrepareRounds = 2;
constexpr int kMaxOutdatedRecalls = 2;

constexpr runtime::Duration kMinBackoff = std::chrono::milliseconds(1);
constexpr runtime::Duration kMaxBackoff = std::chrono::milliseconds(32);

}  // namespace

Coordinator::Coordinator(LeaderTerm& term, AttemptRegistry& registry, const proto::Request& request,
                         Priority priority, std::optional<GroupId> directory_partition)
    : term_(term),
      registry_(registry),
      mutation_(request.mutation()),
      leases_(request.leases()),
      plan_(*command_.mutable_mutate()->mutable_plan()),
      deadline_(term.shard.make_deadline()),
      priority_(priority),
      waiter_(term.wait_queue, priority_, deadline_),
      cycle_detector_(term.shard, priority_),
      move_slot_(term.shard.move_admission) {
  *command_.mutable_mutate()->mutable_mutation() = mutation_;
  plan_.set_is_out_of_space(term.shard.options.is_out_of_space(term.state.partition));
  if (directory_partition) plan_.set_directory_partition(to_underlying(*directory_partition));
}

Task<Result<proto::ReplyRecord>> Coordinator::run() {
  runtime::EventLoop& loop = term_.shard.loop;
  for (runtime::Duration backoff = kMinBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    auto reply = co_await run_attempt();
    // After kInterrupted the commit may still happen, so the attempt must not be called aborted.
    if (!reply.has_error(Error::kInterrupted)) end_attempt();
    if (!reply.has_error(Error::kConflict)) co_return reply;
    ++term_.shard.counters.transaction_restarts;
    const auto jitter = loop.generate_random() % static_cast<std::uint64_t>(backoff.count());
    co_await runtime::sleep_for(loop, runtime::Duration(jitter));
  }
}

Task<Result<proto::ReplyRecord>> Coordinator::run_attempt() {
  std::optional<Lock> blocking_lock;
  bool is_just_validated = false;  // A validation may outlast the deadline.
  while (term_.is_active()) {
    if (!std::exchange(is_just_validated, false) &&
        term_.shard.loop.get_monotonic_time() >= deadline_) {
      hit_probe<"transaction.attempt_timed_out">();
      co_return Error::kUnavailable;
    }
    Prerequisites prerequisites = find_prerequisites();
    if (blocking_lock) prerequisites.blocking_lock = std::exchange(blocking_lock, std::nullopt);
    if (!prerequisites.are_met()) {
      is_just_validated = prerequisites.unchecked_move.has_value();
      const auto status = co_await meet_prerequisites(std::move(prerequisites));
      if (!status) co_return status.error();
      continue;
    }
    if (!mutation_.has_set_file_lock() && !change_.is_ready()) {
      const auto status = co_await change_.wait_until_ready();
      if (!status) co_return status.error();
    }

    auto applied = co_await term_.propose(command_);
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

void Coordinator::end_attempt() {
  if (!plan_.has_attempt()) return;
  registry_.end_attempt(plan_, std::exchange(commit_, std::nullopt));
  plan_.clear_attempt();
  plan_.clear_prepared_steps();
  plan_.clear_ancestor_checks();
  prepare_round_count_ = 0;
}

Prerequisites Coordinator::find_prerequisites() {
  Execution execution(term_.state, mutation_.credentials(), plan_);
  const auto result = plan_mutation(mutation_, execution, Timestamp());
  if (result && result->has_error(Error::kConflict) &&
      !term_.state.sessions.find_reply(mutation_.id())) {
    Prerequisites prerequisites = execution.take_prerequisites();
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
      return list_changed_items(term_.state, mutation_, outdated_recall_count_ > 0, recalled);
    }
    if (!result->has_value()) return LeaseItems();
    return list_changed_items(term_.state, execution.get_local_steps(), recalled);
  });
}

// Locked entries keep their objects from the recall to the commit. A creation changes no object.
void Coordinator::count_outdated_recall() {
  if (++outdated_recall_count_ > kMaxOutdatedRecalls && !mutation_.has_create()) {
    plan_.set_locks_home_entries(true);
  }
}

Task<Result<void>> Coordinator::meet_prerequisites(Prerequisites prerequisites) {
  if (prerequisites.blocking_lock) {
    return waiter_.wait_until_free(
        std::move(*prerequisites.blocking_lock),
        {.attempt = get_attempt(plan_), .holds_locks = plan_.has_attempt()});
  }
  if (prerequisites.marks_directory && !move_slot_.is_acquired()) return acquire_move_slot();
  if (!prerequisites.missing_steps.empty()) {
    return prepare_steps(std::move(prerequisites.missing_steps));
  }
  return validate_ancestors(*prerequisites.unchecked_move);
}

// An exchange learns only from an intent that its target is a directory. It releases that intent
// first, because the moves that have the slots may be waiting for its lock.
Task<Result<void>> Coordinator::acquire_move_slot() {
  end_attempt();
  co_await move_slot_.acquire(priority_);
  deadline_ = term_.shard.make_deadline();
  waiter_.set_deadline(deadline_);
  co_return {};
}

Task<Result<void>> Coordinator::prepare_steps(std::vector<proto::Step> steps) {
  if (++prepare_round_count_ > kMaxUndisturbedPrepareRounds && !plan_.locks_home_entries()) {
    hit_probe<"transaction.home_entries_locked">();
    plan_.set_locks_home_entries(true);
    co_return {};
  }
  const bool is_first_round = !plan_.has_attempt();
  if (is_first_round) {
    if (co_await cycle_detector_.prove_cycle(mutation_, steps.back())) {
      plan_.set_cyclic_directory(steps.back().object());
      co_return {};
    }
    const auto contended_step = std::ranges::find_if(
        steps, [this](const proto::Step& step) { return get_lock(step) == contended_lock_; });
    if (contended_step != steps.end()) steps = {*contended_step};
    encode(registry_.begin_attempt(), *plan_.mutable_attempt());
  }
  const bool is_only_lock = is_first_round && steps.size() == 1;

  std::vector<Task<Result<void>>> prepares;
  prepares.reserve(steps.size());
  for (proto::Step& step : steps) prepares.push_back(prepare_step(std::move(step), is_only_lock));
  for (const auto& status : co_await runtime::when_all(term_.shard.loop, std::move(prepares))) {
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> Coordinator::prepare_step(proto::Step step, bool is_only_lock) {
  proto::Request request = make_request(get_partition(ObjectId{step.object()}));
  request.set_sender_time(protocol::encode_time(term_.skip_policy.get_remote_time()));
  proto::PrepareRequest& prepare = *request.mutable_prepare();
  *prepare.mutable_attempt() = plan_.attempt();
  encode(priority_, *prepare.mutable_priority());
  *prepare.mutable_credentials() = mutation_.credentials();
  *prepare.mutable_step() = step;
  prepare.set_is_only_lock(is_only_lock);
  for (const proto::LeaseRequest& lease : leases_) {
    if (lease.partition() == request.group()) *request.add_leases() = lease;
  }

  auto response = co_await term_.shard.caller.call(std::move(request), deadline_);
  if (response.has_error(Error::kConflict)) contended_lock_ = get_lock(step);
  const bool partition_exists = !response.has_error(Error::kStale);
  if (!response && partition_exists) co_return response.error();

  auto& prepared = *plan_.add_prepared_steps();
  *prepared.mutable_step() = std::move(step);
  if (partition_exists) {
    *prepared.mutable_reply() = std::move(*response->mutable_prepare());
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
