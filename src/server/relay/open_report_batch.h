#pragma once

#include "protocol/rpc.pb.h"
#include "rpc/rpc_server.h"

namespace tetherfs::server {

// Passes each report of a report_open_batch request to `handler` as a request of its own. `request`
// must outlive the Task.
Task<proto::Response> handle_open_report_batch(runtime::EventLoop& loop,
                                               rpc::InboundHandler& handler,
                                               proto::Request& request);

}  // namespace tetherfs::server
