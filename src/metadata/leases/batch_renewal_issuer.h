#pragma once

#include <cstddef>
#include <cstdint>

#include "metadata/leases/lease_sessions.h"

namespace tetherfs::metadata {

// Decides whether a partition is hot, and renews all its active sessions at once with a batch
// renewal that other servers pass on. See "Hot partitions" in docs/leases.md.
class BatchRenewalIssuer {
 public:
  BatchRenewalIssuer(ShardContext& shard, replication::Replica& replica, LeaseSessions& sessions)
      : shard_(shard), replica_(replica), sessions_(sessions) {}

  // Call for each request or report which shows that the client of `session` uses its grants.
  void record_cache_use(LeaseSession& session, runtime::MonotonicTime now);
  [[nodiscard]] bool is_partition_hot(runtime::MonotonicTime now);

  // Call after a read barrier. Raises the deadline of each session that `batch renewal` covers.
  void issue_batch_renewal(proto::BatchLeaseRenewal& batch_renewal);

 private:
  void advance_period(runtime::MonotonicTime now);
  void renew_active_sessions(runtime::MonotonicTime now);

  ShardContext& shard_;
  replication::Replica& replica_;
  LeaseSessions& sessions_;

  runtime::MonotonicTime period_start_time_ = runtime::MonotonicTime::min();
  std::size_t session_count_ = 0;  // Those with a use in this period.
  std::size_t previous_session_count_ = 0;

  // The latest batch renewal, without its duration.
  proto::BatchLeaseRenewal batch_renewal_;
  runtime::MonotonicTime batch_renewal_deadline_;
  runtime::MonotonicTime next_renewal_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::metadata
