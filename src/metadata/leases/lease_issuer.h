#pragma once

#include "metadata/leases/change_tracker.h"
#include "metadata/leases/earlier_leases.h"
#include "metadata/leases/grant_table.h"
#include "metadata/leases/hotness.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// The leases and grants of one leader in one term. None of it is replicated: a later leader waits
// until these leases have ended. docs/leases.md describes the protocol.
class LeaseIssuer {
 public:
  LeaseIssuer(ShardContext& shard, replication::Replica& replica, const PartitionState& state,
              const PendingCommits& pending_commits, Term term);
  // Ends the term and all waits. The replica and the state are not used afterwards.
  void stop();

  // Call when a request arrives, with its element of Request.leases for this partition.
  void apply_request(const proto::LeaseRequest& lease) { grants_.apply_request(lease); }
  // Call when that request has succeeded, with no suspension since a query has read the state.
  void add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                  runtime::MonotonicTime arrival_time, proto::Response& response);
  // Returns whether so many clients cache `file` that its lookups should go to relays.
  [[nodiscard]] bool is_shared_file(ObjectId file) const;

  [[nodiscard]] bool is_hot() { return hotness_.is_partition_hot(); }
  // See StateMachine::end_leases.
  runtime::MonotonicTime end_leases();
  [[nodiscard]] bool hands_over_leases() const { return hands_over_leases_; }

 private:
  friend class PendingChange;

  void record_cache_use(LeaseSession& session, const proto::LeaseRequest& lease,
                        const proto::Request& request, const proto::Response& response);
  void renew_lease(LeaseSession& session, runtime::MonotonicTime arrival_time,
                   proto::LeaseUpdate& update);
  void schedule_cleanup();
  [[nodiscard]] bool is_granting() const;

  ShardContext& shard_;
  replication::Replica& replica_;
  const PartitionState& state_;
  const PendingCommits& pending_commits_;
  LeaseSessions sessions_;
  GrantTable grants_;
  ChangeTracker changes_;
  HotnessTracker hotness_;
  runtime::Timer cleanup_timer_;
  EarlierLeases earlier_leases_;
  bool hands_over_leases_ = false;
  bool has_ended_leases_ = false;
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
