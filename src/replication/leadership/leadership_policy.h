#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "raft/membership.h"
#include "replication/leadership/leadership_lease.h"
#include "replication/leadership/load_balancer.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Decides when a leader hands over, and to whom: at once if its server is not active, its move is
// about to remove it or its disk or loop is too slow, or if the LoadBalancer has chosen it,
// otherwise to the preferred leader once that has been in sync for a while and can carry the load.
// The leader first ends its leases, and keeps serving until they have expired.
class LeadershipPolicy {
 public:
  LeadershipPolicy(ReplicaParts replica, LeadershipLease& lease)
      : replica_(replica), lease_(lease) {}

  // Returns the first server of the placement, unless it is not active or is being removed.
  [[nodiscard]] std::optional<ServerId> find_preferred_leader() const;
  // Restarts the period for which the preferred leader must be in sync.
  void reset_in_sync_time() { in_sync_time_ = {}; }

  // Call when the replica begins to lead.
  void begin_term();

  // These require that the replica leads.
  // Appends the moves that the LoadBalancer may choose.
  void add_possible_moves(std::vector<LeadershipMove>& moves) const;
  void start_move(ServerId target);
  [[nodiscard]] bool needs_tick() const;
  void tick(StateMachine& state_machine);

 private:
  struct CommitSample {
    LogIndex index = 0;
    runtime::MonotonicTime time;
  };

  [[nodiscard]] LeadershipMove describe_move(ServerId target) const;
  [[nodiscard]] bool is_moving() const;
  void leave_leadership(StateMachine& state_machine);
  // Renews `commit_sample_` if it is old. Returns whether `member` has applied its entries, and
  // otherwise requests a new report.
  [[nodiscard]] bool poll_applied_index(ServerId member);
  // Requires `commit_sample_`.
  [[nodiscard]] bool is_replaying(ServerId member) const;
  [[nodiscard]] bool is_being_removed() const;
  [[nodiscard]] bool must_leave() const;
  [[nodiscard]] bool can_take_over(ServerId member) const;
  [[nodiscard]] bool is_member_slow(ServerId member) const;
  [[nodiscard]] bool is_member_much_faster(ServerId member) const;
  [[nodiscard]] bool is_loop_too_slow() const;
  [[nodiscard]] bool has_healthy_majority() const;
  [[nodiscard]] bool has_member_without_log() const;
  [[nodiscard]] bool can_return_leadership() const;
  // Returns whether `preferred_leader` can carry the load of the group now.
  [[nodiscard]] bool acquire_return_capacity(ServerId preferred_leader);
  [[nodiscard]] runtime::Duration get_return_delay() const;
  [[nodiscard]] std::uint32_t get_step() const;
  [[nodiscard]] raft::ServerList list_successors() const;
  [[nodiscard]] bool has_ended_leases() const;
  void resume_leases(StateMachine& state_machine);
  void probe_follower_logs();
  void start_transfer(ServerId successor);

  ReplicaParts replica_;
  LeadershipLease& lease_;
  runtime::Duration in_sync_time_{};
  std::optional<CommitSample> commit_sample_;
  // The transfers of `transfer_term_`, all of which have failed if this replica still leads it.
  Term transfer_term_ = 0;
  std::size_t transfer_count_ = 0;
  runtime::MonotonicTime next_transfer_time_;
  // When this replica last returned the leadership, and how many returns in a row did not last.
  std::optional<runtime::MonotonicTime> return_time_;
  std::uint64_t inactive_tick_count_ = 0;
  int failed_return_count_ = 0;
  // Until then, a slow loop is no reason to hand over.
  runtime::MonotonicTime slow_loop_grace_time_;
  // The latest move for load, and how many such moves were close to each other.
  std::optional<ServerId> move_target_;
  runtime::MonotonicTime move_time_ = runtime::MonotonicTime::min();
  int repeated_move_count_ = 0;
  runtime::MonotonicTime term_start_time_;
};

}  // namespace tetherfs::replication
