#include "metadata/leader/attempt_registry.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "protocol/recovery_epoch.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(10);
// Commit records are erased in batches, at most this often.
constexpr runtime::Duration kForgetInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxForgetBatch = 4096;

Task<Result<void>> send_decision(ShardContext& shard, proto::AttemptId attempt, GroupId participant,
                                 proto::Decision decision) {
  proto::Request request = make_request(participant);
  *request.mutable_resolve()->mutable_attempt() = std::move(attempt);
  *request.mutable_resolve()->mutable_decision() = std::move(decision);
  const auto response = co_await shard.caller.call(std::move(request), shard.make_deadline());
  if (!response) co_return response.error();
  co_return {};
}

Task<void> deliver_abort(ShardContext& shard, proto::AttemptId attempt, GroupId participant) {
  // If this fails, the participant inquires.
  std::ignore = co_await send_decision(shard, std::move(attempt), participant, {});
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

  std::set<GroupId> aborted;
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
    term_.shard.abort_deliveries.spawn(deliver_abort(term_.shard, plan.attempt(), participant));
  }
}

Task<Result<proto::InquireReply>> AttemptRegistry::handle_inquire(
    const proto::InquireRequest& request) {
  // The barrier shows that no later leader has attempts, and applies the commits of earlier ones.
  const auto status = co_await term_.wait_for_read_barrier();
  if (!status) co_return status.error();

  proto::InquireReply reply;
  const AttemptId attempt = decode(request.attempt());
  if (attempts_in_progress_.contains(attempt)) co_return reply;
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

Task<void> AttemptRegistry::deliver_decision(const proto::AttemptId& attempt,
                                             const proto::CommitRecord::Participant& participant) {
  while (!co_await send_decision(term_.shard, attempt, GroupId{participant.partition()},
                                 participant.decision())) {
    hit_probe<"transaction.decision_sent_again">();
    co_await runtime::sleep_for(term_.shard.loop, kRetryDelay);
  }
}

Task<void> AttemptRegistry::deliver_commit(proto::CommitRecord commit) {
  std::vector<Task<void>> deliveries;
  for (const auto& participant : commit.participants()) {
    deliveries.push_back(deliver_decision(commit.attempt(), participant));
  }
  co_await runtime::when_all(term_.shard.loop, std::move(deliveries));
  delivered_commits_.push_back(commit.attempt());
  if (!std::exchange(is_forgetting_, true)) term_.spawn(forget_delivered_commits());
}

Task<void> AttemptRegistry::forget_delivered_commits() {
  while (!delivered_commits_.empty()) {
    co_await runtime::sleep_for(term_.shard.loop, kForgetInterval);
    const auto count =
        static_cast<std::ptrdiff_t>(std::min(delivered_commits_.size(), kMaxForgetBatch));
    proto::PartitionCommand command;
    command.mutable_forget_commits()->mutable_attempts()->Add(delivered_commits_.begin(),
                                                              delivered_commits_.begin() + count);
    if (co_await term_.propose(command)) {
      delivered_commits_.erase(delivered_commits_.begin(), delivered_commits_.begin() + count);
    }
  }
  is_forgetting_ = false;
}

}  // namespace tetherfs::metadata
