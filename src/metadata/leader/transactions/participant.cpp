#include "metadata/leader/transactions/participant.h"

#include <utility>

#include <absl/algorithm/container.h>

#include "base/probe.h"
#include "metadata/apply.h"
#include "metadata/leases/pending_change.h"
#include "metadata/small_arena.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

// A provisional commit record blocks nothing, and the next commit of its home partition usually
// erases it.
constexpr int kIntentTimeoutsPerProvisionalCommitTimeout = 10;

// Returns whether `step` brings the first object of a project to a partition that may not have its
// trash policy and quotas, as one that was just added.
bool precedes_project_settings(const LeaderTerm& term, const proto::Step& step) {
  const std::uint64_t project =
      step.has_create_object() ? step.create_object().project() : step.inherit_project().project();
  return project != 0 && !term.has_logged_project_settings &&
         !term.state.trash.find_policy(project) && !term.state.usage.has_objects(project);
}

}  // namespace

Task<Result<proto::PrepareReply>> Participant::handle_prepare(const proto::PrepareRequest& request,
                                                              runtime::MonotonicTime expiry_time,
                                                              rpc::WaitProfile& profile) {
  if (precedes_project_settings(term_, request.step())) co_return Error::kUnavailable;
  SmallArena arena;
  auto& command = arena.create_message<proto::PartitionCommand>();
  command.unsafe_arena_set_allocated_prepare(borrow_message(request));
  const Step step = decode(request.step());
  const LockUse use{.attempt = decode(request.attempt()),
                    .holds_locks = !request.is_only_lock(),
                    .takes_lock = true};
  WaitQueue::Waiter waiter(term_.wait_queue, decode(request.priority()),
                           term_.shard.make_deadline());
  PendingChange change(term_.leases);
  if (!change.is_ready()) {
    if (const auto status = co_await change.wait_until_ready(); !status) co_return status.error();
    profile.record_wait("the leases of the previous leader");
  }
  while (true) {
    // A new object has no lock until its id is allocated.
    if (!request.step().has_create_object()) {
      const auto status = co_await waiter.wait_until_free(step.get_lock(), use);
      profile.record_wait("other transactions");
      if (!status) co_return status.error();
    }
    // Once the intent exists, its attempt may commit without another message to this partition.
    change.begin_recall([&] { return list_changed_items(term_.state, step); });
    if (!change.is_ready()) {
      hit_probe<"lease.prepare_waited">();
      const auto status = co_await change.wait_until_ready();
      profile.record_wait("lease recalls");
      if (!status) co_return status.error();
      continue;
    }
    // The sender would repeat the request after Error::kOverloaded.
    if (term_.shard.loop.get_monotonic_time() >= expiry_time) co_return Error::kConflict;
    auto applied = co_await term_.propose_before_expiry(command, expiry_time);
    profile.record_wait("commits");
    if (!applied) co_return applied.error();
    auto& outcome = std::any_cast<PrepareOutcome&>(*applied);
    if (outcome.reply) co_return std::move(*outcome.reply);
    hit_probe<"transaction.conflict_at_prepare">();
  }
}

Task<Result<void>> Participant::handle_resolve(const proto::ResolveRequest& request) {
  co_return co_await queue_resolution(request);
}

runtime::Future<Result<void>> Participant::queue_resolution(const proto::ResolveRequest& request) {
  const AttemptId attempt = decode(request.attempt());
  const auto& indexes = request.decision().intent_indexes();
  if (indexes.empty()) {
    auto applied = term_.resolution_queue.add_abort(attempt);
    if (term_.state.intents.contains(attempt)) term_.resolution_queue.flush();
    return applied;
  }
  Steps steps;
  term_.state.intents.visit_intents(attempt, [&](const IntentTable::Intent& intent) {
    if (intent.step && absl::c_linear_search(indexes, intent.index)) steps.push_back(*intent.step);
  });
  SmallArena arena;
  auto& resolution = arena.create_message<proto::IntentResolutionBatch::Resolution>();
  resolution.unsafe_arena_set_allocated_request(borrow_message(request));
  return term_.resolution_queue.add_commit(resolution, std::move(steps));
}

Task<Result<proto::FenceAttemptReply>> Participant::handle_fence(
    const proto::FenceAttemptRequest& request) {
  proto::PartitionCommand command;
  *command.mutable_fence_attempt() = request;
  auto applied = co_await term_.propose(command);
  if (!applied) co_return applied.error();
  co_return std::any_cast<proto::FenceAttemptReply>(std::move(*applied));
}

void Participant::watch_intents() {
  const runtime::Duration timeout = term_.shard.options.intent_timeout;
  if (!term_.state.intents.is_empty() && !is_watching_intents_) {
    term_.spawn(inquire_periodically(term_.state.intents, timeout, is_watching_intents_));
  }
  if (!term_.state.intents.is_empty() && !is_detecting_stalls_) {
    term_.spawn(detect_stalled_intents());
  }
  if (!term_.state.provisional_commits.is_empty() && !is_watching_provisional_commits_) {
    term_.spawn(inquire_periodically(term_.state.provisional_commits,
                                     kIntentTimeoutsPerProvisionalCommitTimeout * timeout,
                                     is_watching_provisional_commits_));
  }
}

// An attempt whose partitions are available rarely outlasts the request timeout.
Task<void> Participant::detect_stalled_intents() {
  is_detecting_stalls_ = true;
  while (!term_.state.intents.is_empty()) {
    const LogIndex old_index = term_.get_applied_index();
    co_await runtime::sleep_for(term_.shard.loop,
                                term_.shard.partition_monitor.get_request_timeout());
    term_.wait_queue.mark_stalled_intents(old_index);
  }
  is_detecting_stalls_ = false;
}

template <typename Table>
Task<void> Participant::inquire_periodically(const Table& table, runtime::Duration timeout,
                                             bool& is_running) {
  is_running = true;
  while (!table.is_empty()) {
    const LogIndex old_index = term_.get_applied_index();
    co_await runtime::sleep_for(term_.shard.loop, timeout);
    for (const AttemptId attempt : table.list_attempts(old_index)) {
      if (inquiries_in_progress_.insert(attempt).second) term_.spawn(inquire(attempt));
    }
  }
  is_running = false;
}

Task<void> Participant::inquire(AttemptId attempt) {
  ++term_.shard.counters.intent_inquiries;
  proto::Request request = make_request(attempt.home);
  encode(attempt, *request.mutable_inquire()->mutable_attempt());
  request.mutable_inquire()->set_participant(to_underlying(term_.state.partition));
  const auto response =
      co_await term_.shard.caller.call(std::move(request), term_.shard.make_deadline());
  if (response && response->inquire().has_decision()) {
    proto::ResolveRequest resolution;
    encode(attempt, *resolution.mutable_attempt());
    *resolution.mutable_decision() = response->inquire().decision();
    // An intent that remains is asked about again.
    std::ignore = co_await handle_resolve(resolution);
  }
  inquiries_in_progress_.erase(attempt);
}

}  // namespace tetherfs::metadata
