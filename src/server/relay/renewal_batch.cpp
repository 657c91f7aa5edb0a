#include "server/relay/renewal_batch.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "protocol/lease.h"
#include "runtime/when_all.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

Task<proto::Response> send_renewal(rpc::InboundHandler& handler, proto::Request request) {
  co_return co_await handler.handle_request(request);
}

}  // namespace

Task<proto::Response> handle_renewal_batch(runtime::EventLoop& loop, rpc::InboundHandler& handler,
                                           proto::Request& request) {
  proto::Response response;
  if (std::cmp_greater(request.leases_size(), protocol::kMaxLeaseRequests) ||
      std::ranges::count(request.leases(), 0U, &proto::LeaseRequest::relay) > 0) {
    response.set_error(to_underlying(Error::kInvalidArgument));
    co_return response;
  }
  hit_probe<"lease.renewals_batched">();
  std::vector<Task<proto::Response>> tasks;
  for (proto::LeaseRequest& lease : *request.mutable_leases()) {
    proto::Request renewal;
    renewal.set_group(lease.partition());
    renewal.set_connection_id(request.connection_id());
    renewal.set_is_urgent(true);  // A relay without a lease must not delay the others.
    renewal.mutable_update_lease();
    *renewal.add_leases() = std::move(lease);
    tasks.push_back(send_renewal(handler, std::move(renewal)));
  }
  for (proto::Response& result : co_await runtime::when_all(loop, std::move(tasks))) {
    response.set_time(std::max(response.time(), result.time()));
    if (result.has_lease()) *response.add_batched_leases() = std::move(*result.mutable_lease());
  }
  co_return response;
}

}  // namespace tetherfs::server
