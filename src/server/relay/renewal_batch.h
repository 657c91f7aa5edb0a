#pragma once

#include "rpc/rpc_server.h"

namespace tetherfs::server {

// Returns whether `request` renews a client's sessions with the relays of several partitions.
[[nodiscard]] inline bool is_renewal_batch(const proto::Request& request) {
  return request.has_update_lease() && request.leases_size() > 1;
}

// Passes each element of request.leases to `handler` as a request of its own. The references must
// outlive the Task.
Task<proto::Response> handle_renewal_batch(runtime::EventLoop& loop, rpc::InboundHandler& handler,
                                           proto::Request& request);

}  // namespace tetherfs::server
