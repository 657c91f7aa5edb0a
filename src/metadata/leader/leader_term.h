#pragma once

#include <any>
#include <map>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/identifier_skip.h"
#include "metadata/leader/expiring_proposals.h"
#include "metadata/leader/transactions/resolution_queue.h"
#include "metadata/leases/lease_issuer.h"
#include "metadata/leases/size_leases.h"
#include "metadata/leases/size_watches.h"
#include "metadata/state/partition_state.h"
#include "protocol/features.h"
#include "rpc/wire_clock.h"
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
        resolution_queue(shard, replica, term, pending_commits, wait_queue),
        leases(shard, replica, state, pending_commits, term),
        size_watches(shard, replica, state, term),
        replica_(replica),
        term_(term) {}

  [[nodiscard]] Term get_term() const { return term_; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] LogIndex get_applied_index() const { return replica_.get_applied_index(); }

  // Stamps `command` with the current time and appends it in this term.
  Task<Result<std::any>> propose(proto::PartitionCommand& command) {
    command.set_time(protocol::encode_time(shard.clock.get_time()));
    add_identifier_skip(command);
    if (state.header->feature_version() < shard.cluster_map.feature_version()) {
      command.set_feature_version(shard.cluster_map.feature_version());
    }
    return resolution_queue.propose(command.SerializeAsString());
  }

  // Like propose, but `command` takes effect before every request that starts after `expiry_time`,
  // or never. Fails with Error::kOverloaded from that time on.
  Task<Result<std::any>> propose_before_expiry(proto::PartitionCommand& command,
                                               runtime::MonotonicTime expiry_time) {
    if (shard.loop.get_monotonic_time() >= expiry_time) return refuse_proposal();
    return expiring_proposals.track_proposal(propose(command), command, expiry_time);
  }

  // As RowStore::wait_for_prefetches, but also completes when the term ends, because the disk may
  // be stalled. Requires an active term.
  runtime::Future<std::monostate> wait_for_prefetches() {
    const runtime::Promise<std::monostate> completion(shard.loop);
    runtime::Future<std::monostate> future = completion.get_future();
    spawn(run_prefetches(completion));
    return future;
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
    if (use.needs_resolution) resolution_queue.flush();
    return waiter.wait_until_free(std::move(lock), use);
  }

  // Runs `task` until it finishes or the term ends.
  void spawn(Task<void> task) {
    if (is_active_) background_tasks_.spawn(std::move(task));
  }

  void end() {
    is_active_ = false;
    wait_queue.close();
    resolution_queue.close();
    leases.stop();
    size_leases.stop();
    size_watches.stop();
    background_tasks_.cancel_all();
  }

  ShardContext& shard;
  const PartitionState& state;
  PendingCommits pending_commits;
  WaitQueue wait_queue;
  ResolutionQueue resolution_queue;
  LeaseIssuer leases;
  SizeLeases size_leases{shard.loop, state};
  SizeWatches size_watches;
  ExpiringProposals expiring_proposals{shard.loop};
  IdentifierSkipPolicy skip_policy;
  // By file of which a read has started again: until when its replaced chunks are not deleted.
  std::map<ObjectId, runtime::MonotonicTime> chunk_retention_times;
  // The bytes of this term's inline writes above kMaxInlineBytes that await a pass of compaction.
  std::size_t inline_backlog_bytes = 0;
  // The quotas and trash policies of a reply of the control group were logged in this term.
  bool has_logged_project_settings = false;
  // The sessions that the next pass of expire_sessions_periodically may erase.
  absl::flat_hash_set<std::uint64_t> idle_clients;

 private:
  Task<void> run_prefetches(runtime::Promise<std::monostate> completion) const {
    const absl::Cleanup complete_wait = [&] { completion.set_value({}); };
    co_await state.store.wait_for_prefetches();
  }

  static Task<Result<std::any>> refuse_proposal() { co_return Error::kOverloaded; }

  void add_identifier_skip(proto::PartitionCommand& command) {
    command.clear_identifier_skip();
    const Timestamp now = protocol::decode_time(command.time());
    skip_policy.observe_remote_time(shard.clock.get_latest_peer_time(), now);
    if (protocol::is_feature_active(shard.cluster_map, protocol::Feature::kHistoryIds)) {
      skip_policy.enable_serial_range(shard.loop);
    }
    skip_policy.add_skip_if_needed(command, *state.header, shard.loop);
  }

  replication::Replica& replica_;
  Term term_;
  bool is_active_ = true;
  runtime::TaskScope background_tasks_;
};

}  // namespace tetherfs::metadata
