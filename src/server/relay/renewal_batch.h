#pragma once

#include "rpc/rpc_server.h"

// Requests that renew a client's sessions of several partitions. Each function passes the renewals
// to `handler` as requests of their own. The references must outlive the Task.
namespace tetherfs::server {

[[nodiscard]] inline bool is_renewal_batch(const proto::Request& request) {
  return request.has_update_lease() && request.leases_size() > 1;
}

// A direct session is renewed only if this server leads its partition.
Task<proto::Response> handle_renewal_batch(runtime::EventLoop& loop, rpc::InboundHandler& handler,
                                           proto::Request& request);

// Returns whether `request` is a mutation that also renews the relayed session of another
// partition.
[[nodiscard]] bool has_carried_renewals(const proto::Request& request);

// Runs the mutation without them, and concurrently those whose relay is `server`.
Task<proto::Response> handle_carried_renewals(runtime::EventLoop& loop,
                                              rpc::InboundHandler& handler, ServerId server,
                                              proto::Request& request);

}  // namespace tetherfs::server
