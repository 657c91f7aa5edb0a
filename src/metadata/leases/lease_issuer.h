#pragma once

#include "metadata/leases/batch_renewal_issuer.h"
#include "metadata/leases/change_tracker.h"
#include "metadata/leases/grant_table.h"
#include "metadata/leases/lease_handover.h"
#include "metadata/leases/wide_recalls.h"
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
  void apply_request(const proto::LeaseRequest& lease) {
    earlier_leases_.observe_request(lease);
    grants_.apply_request(lease);
  }
  // Call when that request has succeeded, with no suspension since a query has read the state.
  void add_update(const proto::LeaseRequest& lease, const proto::Request& request,
                  runtime::MonotonicTime arrival_time, proto::Response& response);

  // Call before add_update. If there is an item, await wait_for_change and run the query again.
  [[nodiscard]] std::optional<LeaseItem> find_widely_recalled_item(const proto::LeaseRequest& lease,
                                                                   const proto::Request& request,
                                                                   proto::Response& response);
  Task<bool> wait_for_change(LeaseItem item) { return wide_recalls_.wait_for_removal(item); }

  // As apply_request and add_update, for a relay's request. The second follows a read barrier.
  void apply_batch(const proto::RelayLeasesRequest& batch);
  void answer_batch(const proto::RelayLeasesRequest& batch, proto::RelayLeasesReply& reply);

  [[nodiscard]] bool is_hot();
  // See StateMachine::end_leases.
  runtime::MonotonicTime end_leases();
  [[nodiscard]] bool hands_over_leases() const { return hands_over_leases_; }
  [[nodiscard]] Result<void> accept_handover(const proto::HandOverLeasesRequest& request) {
    return earlier_leases_.accept_handover(request);
  }

 private:
  friend class PendingChange;

  // Records the grants in `update` and sets its other fields, or leaves it without a session.
  void complete_update(const proto::LeaseRequest& lease, rpc::ClientAddress address,
                       runtime::MonotonicTime arrival_time, int max_recall_count,
                       proto::LeaseUpdate& update);
  void add_recalls(const proto::LeaseRequest& lease, proto::LeaseUpdate& update);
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
  BatchRenewalIssuer batch_renewals_;
  WideRecalls wide_recalls_{shard_.loop};
  runtime::Timer cleanup_timer_;
  EarlierLeases earlier_leases_;
  bool hands_over_leases_ = false;
  bool has_ended_leases_ = false;
  bool is_stopped_ = false;
};

}  // namespace tetherfs::metadata
