#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/rpc.pb.h"
#include "rpc/routing/router.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "server/relay/batch_renewal_cache.h"

namespace tetherfs::server {

// Serves the lease sessions that one shard's clients have with hot partitions. It extends leases
// from batch renewals, and passes other renewals and acknowledgements to the leader in batches. It
// holds nothing that a leader or a client depends on. See "Hot partitions" in docs/leases.md.
class LeaseRelay {
 public:
  // The references must outlive the relay.
  LeaseRelay(runtime::EventLoop& loop, rpc::Router& router, BatchRenewalCache& batch_renewals,
             ServerId server)
      : loop_(loop), router_(router), batch_renewals_(batch_renewals), server_(server) {}

  using Updates = google::protobuf::RepeatedPtrField<proto::LeaseUpdate>;

  // Removes request.lease_extensions, and returns the value of Response.lease_extensions.
  [[nodiscard]] Updates extend_leases(proto::Request& request);
  // Answers an update_lease request with is_relayed. `request` must outlive the Task.
  Task<proto::Response> handle_update(const proto::Request& request);

  [[nodiscard]] std::uint64_t get_extension_count() const { return extension_count_; }

 private:
  using UpdatePromise = runtime::Promise<Result<proto::LeaseUpdate>>;

  struct Batch {
    proto::RelayLeasesRequest request;
    std::vector<UpdatePromise> results;  // One for each of request.leases.
  };

  // Returns nothing unless a batch renewal covers `lease` for longer than `min_duration`.
  std::optional<proto::LeaseUpdate> extend_lease(const proto::LeaseRequest& lease,
                                                 rpc::ConnectionId connection,
                                                 runtime::Duration min_duration);
  void start_due_fetches();
  Task<void> fetch_batch_renewal(proto::Request request);
  UpdatePromise add_to_batch(const proto::LeaseRequest& lease, rpc::ConnectionId connection);
  Task<void> send_batches(GroupId partition);

  runtime::EventLoop& loop_;
  rpc::Router& router_;
  BatchRenewalCache& batch_renewals_;
  const ServerId server_;
  std::uint64_t extension_count_ = 0;
  std::map<GroupId, Batch> next_batches_;  // Each has a send_batches task.
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
