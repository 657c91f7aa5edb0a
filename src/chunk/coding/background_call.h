#pragma once

#include <memory>

#include "chunk/shard_context.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {

// As ShardContext::call_server, but waits while the server or its disk is overloaded.
inline Task<Result<proto::Response>> call_until_admitted(ShardContext& shard, ServerId server,
                                                         std::shared_ptr<proto::Request> request) {
  rpc::Backoff backoff(shard.options.coding_interval / 16, 4 * shard.options.coding_interval);
  while (true) {
    Result<proto::Response> response = co_await shard.call_server(server, request);
    if (!response.has_error(Error::kOverloaded)) co_return response;
    co_await runtime::sleep_for(shard.loop, backoff.draw_delay(shard.loop));
  }
}

}  // namespace tetherfs::chunk
