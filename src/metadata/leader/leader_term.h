#pragma once

#include <any>
#include <map>
#include <utility>

#include "metadata/identifier_skip.h"
#include "metadata/leader/settlement_queue.h"
#include "metadata/leases/lease_issuer.h"
#include "metadata/state/partition_state.h"
#include "protocol/features.h"
#include "runtime/task_scope.h"

namespace tetherfs::metadata {

// A replica's authority over its partition during one Raft term. Requests in progress may outlive
// the term, and then fail at their next proposal, barrier or wait.
class LeaderTerm {
 public:
  LeaderTerm(ShardContext& shard_context, replication::Replica& replica,
             const PartitionState& partition_state, Term term)
      : shard(shard_context),
        state(partition_state),
        wait_queue(shard, state.intents, pending_commits),
        settlements(shard, replica, term, pending_commits, wait_queue),
        leases(shard, replica, state, pending_commits, term),
        replica_(replica),
        term_(term) {}

  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] LogIndex get_applied_index() const { return replica_.get_applied_index(); }

  // Stamps `command` with the current time and appends it in this term.
  Task<Result<std::any>> propose(proto::PartitionCommand& command) {
    command.set_time(protocol::encode_time(shard.clock.get_time()));
    add_identifier_skip(command);
    if (protocol::is_feature_active(shard.cluster_map, protocol::Feature::kLoggedFeatureVersion) &&
        state.header->feature_version() < shard.cluster_map.feature_version()) {
      command.set_feature_version(shard.cluster_map.feature_version());
    }
    return settlements.propose(command.SerializeAsString());
  }

  Task<Result<void>> wait_for_read_barrier() {
    const auto status = co_await replica_.wait_for_read_barrier();
    co_return is_active_ ? status : Error::kNotLeader;
  }

  // Waits for a read barrier, and then for a time slice of the shard.
  Task<Result<void>> wait_to_read(ReadClass read_class) {
    if (!is_active_) co_return Error::kNotLeader;
    const auto status = co_await replica_.wait_for_read_barrier();
    if (status) co_await shard.read_scheduler.wait_for_turn(read_class);
    co_return is_active_ ? status : Error::kNotLeader;
  }

  // As Waiter::wait_until_free, without the delay of a queued resolution.
  Task<Result<void>> wait_for_lock(WaitQueue::Waiter& waiter, Lock lock, LockUse use) {
    if (use.needs_resolution) settlements.flush();
    return waiter.wait_until_free(std::move(lock), use);
  }

  // Runs `task` until it finishes or the term ends.
  void spawn(Task<void> task) {
    if (is_active_) background_tasks_.spawn(std::move(task));
  }

  void end() {
    is_active_ = false;
    wait_queue.close();
    settlements.close();
    leases.stop();
    background_tasks_.cancel_all();
  }

  ShardContext& shard;
  const PartitionState& state;
  PendingCommits pending_commits;
  WaitQueue wait_queue;
  SettlementQueue settlements;
  LeaseIssuer leases;
  IdentifierSkipPolicy skip_policy;
  // By file of which a read has started again: until when its replaced chunks are not deleted.
  std::map<ObjectId, runtime::MonotonicTime> chunk_retention_times;

 private:
  void add_identifier_skip(proto::PartitionCommand& command) {
    command.clear_identifier_skip();
    if (!protocol::is_feature_active(shard.cluster_map, protocol::Feature::kIdentifierSkip)) return;
    const Timestamp now = protocol::decode_time(command.time());
    skip_policy.observe_remote_time(shard.clock.get_latest_peer_time(), now);
    skip_policy.add_skip_if_needed(command, state.header->skip_time(), shard.loop);
  }

  replication::Replica& replica_;
  Term term_;
  bool is_active_ = true;
  runtime::TaskScope background_tasks_;
};

}  // namespace tetherfs::metadata
