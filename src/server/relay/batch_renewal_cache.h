#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "protocol/rpc.pb.h"
#include "rpc/notification.h"
#include "runtime/lease_time.h"

namespace tetherfs::server {

// The batch renewals that one server holds, and the clients that have asked for them since the
// last fetch. All shards share it, so a leader answers each server and not each shard. It does no
// I/O, and is thread-safe.
class BatchRenewalCache {
 public:
  static constexpr runtime::Duration kFetchTimeout = std::chrono::milliseconds(200);

  // Returns for how long after `now` the client may use the grants of `lease`, or zero. The next
  // fetch reports the client and its `connection`.
  [[nodiscard]] runtime::Duration extend_lease(const proto::LeaseRequest& lease,
                                               rpc::ConnectionId connection,
                                               runtime::LeaseTime now);

  // Returns the relay_leases requests that are due. The caller sends them with kFetchTimeout.
  [[nodiscard]] std::vector<proto::Request> take_due_fetches(runtime::MonotonicTime now);
  // `send_time` precedes the request that `batch renewal` answers.
  void store_batch_renewal(GroupId partition, const proto::BatchLeaseRenewal& batch_renewal,
                           runtime::LeaseTime send_time);

 private:
  struct Entry {
    Term term = 0;
    // Ascending session numbers. A covered run starts at each even index and ends at the next.
    std::vector<std::uint64_t> run_bounds;
    runtime::LeaseTime expiry;
    runtime::MonotonicTime fetch_deadline = runtime::MonotonicTime::min();
  };

  std::mutex mutex_;
  std::map<GroupId, Entry> entries_;
  std::map<GroupId, proto::RelayLeasesRequest> reports_;
  std::size_t reported_client_count_ = 0;
  runtime::MonotonicTime next_fetch_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::server
