#include "metadata/leader/transactions/attempt_registry.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "protocol/history.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(10);

proto::Request make_resolve_request(const proto::AttemptId& attempt, GroupId participant) {
  proto::Request request = make_request(participant);
  *request.mutable_resolve()->mutable_attempt() = attempt;
  return request;
}

Task<void> deliver_abort(ShardContext& shard, proto::Request request) {
  // If this fails, the participant inquires.
  std::ignore = co_await shard.caller.call(std::move(request), shard.make_deadline());
}

Task<void> deliver_decision(ShardContext& shard, const proto::AttemptId& attempt,
                            const proto::CommitRecord::Participant& participant,
                            std::optional<AttemptId> oldest_unrecorded) {
  while (true) {
    proto::Request request = make_resolve_request(attempt, GroupId{participant.partition()});
    proto::ResolveRequest& resolve = *request.mutable_resolve();
    *resolve.mutable_decision() = participant.decision();
    if (oldest_unrecorded) encode(*oldest_unrecorded, *resolve.mutable_oldest_unrecorded());
    if (co_await shard.partition_monitor.call_partition(std::move(request), shard.make_deadline()))
      co_return;
    hit_probe<"transaction.decision_sent_again">();
    co_await runtime::sleep_for(shard.loop, kRetryDelay);
  }
}

}  // namespace

void AttemptRegistry::start() {
  last_counter_ = protocol::make_initial_counter(term_.shard.loop.generate_random());
  for (auto& commit : term_.state.commits.list()) {
    hit_probe<"transaction.commit_delivered_by_new_leader">();
    term_.spawn(deliver_commit(std::move(commit)));
  }
}

AttemptId AttemptRegistry::begin_attempt() {
  const AttemptId attempt{term_.state.partition, term_.get_term(), ++last_counter_};
  attempts_in_progress_.insert(attempt);
  return attempt;
}

void AttemptRegistry::end_attempt(const proto::Plan& plan,
                                  std::optional<proto::CommitRecord> commit) {
  const AttemptId attempt = decode(plan.attempt());
  attempts_in_progress_.erase(attempt);

  absl::btree_set<GroupId> aborted;
  for (const auto& prepared : plan.prepared_steps()) {
    if (prepared.reply().intent_index() == 0) continue;
    aborted.insert(get_partition(ObjectId{prepared.step().object()}));
  }
  // After the term, a later leader may have logged an intent that this replica has not applied.
  if (term_.is_active() && !term_.state.intents.contains(attempt)) {
    aborted.erase(term_.state.partition);
  }
  if (commit) {
    ++term_.shard.counters.cross_partition_commits;
    for (const auto& participant : commit->participants()) {
      aborted.erase(GroupId{participant.partition()});
    }
    term_.spawn(deliver_commit(std::move(*commit)));
  }
  for (const GroupId participant : aborted) {
    term_.shard.abort_deliveries.spawn(
        deliver_abort(term_.shard, make_resolve_request(plan.attempt(), participant)));
  }
}

void AttemptRegistry::end_staged_attempt(const proto::CommitRecord& commit) {
  // An attempt in progress may be staged and committed before a participant receives this.
  const AttemptId oldest_unrecorded =
      std::min(*attempts_in_progress_.begin(),
               *term_.state.intents.find_oldest_attempt(term_.state.partition));
  attempts_in_progress_.erase(decode(commit.attempt()));
  ++term_.shard.counters.cross_partition_commits;
  ++term_.shard.counters.parallel_commits;
  term_.spawn(deliver_commit(commit, oldest_unrecorded));
}

Task<Result<proto::InquireReply>> AttemptRegistry::handle_inquire(
    const proto::InquireRequest& request) {
  // The barrier shows that no later leader has attempts, and applies the commits of earlier ones.
  const auto status = co_await term_.wait_for_read_barrier();
  if (!status) co_return status.error();

  proto::InquireReply reply;
  const AttemptId attempt = decode(request.attempt());
  if (attempts_in_progress_.contains(attempt) ||
      term_.state.intents.find_staging_record(attempt) != nullptr) {
    co_return reply;
  }
  proto::Decision& decision = *reply.mutable_decision();
  if (const auto commit = term_.state.commits.find(request.attempt())) {
    for (const auto& participant : commit->participants()) {
      if (participant.partition() == request.participant()) decision = participant.decision();
    }
    hit_probe<"transaction.inquiry_found_commit">();
  } else if (attempt.term < term_.get_term()) {
    hit_probe<"transaction.abort_after_home_leader_change">();
  }
  co_return reply;
}

Task<void> AttemptRegistry::deliver_commit(proto::CommitRecord commit,
                                           std::optional<AttemptId> oldest_unrecorded) {
  ShardContext& shard = term_.shard;
  std::vector<Task<void>> deliveries;
  for (const auto& participant : commit.participants()) {
    deliveries.push_back(deliver_decision(shard, commit.attempt(), participant, oldest_unrecorded));
  }
  co_await runtime::when_all(shard.loop, std::move(deliveries));
  term_.resolution_queue.add_forgotten_commit(commit.attempt());
}

}  // namespace tetherfs::metadata
