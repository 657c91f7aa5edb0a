#pragma once

#include <vector>

#include "protocol/rpc.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::server {

// Answers with samples of `recorders`, or with the clients of `server`, which runs on `loop`.
Task<proto::Response> report_activity(runtime::EventLoop& loop, const rpc::RpcServer& server,
                                      std::vector<rpc::RequestRecorder*> recorders,
                                      proto::GetActivityRequest request);

}  // namespace tetherfs::server
