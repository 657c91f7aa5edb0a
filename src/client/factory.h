#pragma once

#include <memory>

#include "client/config.h"
#include "client/extended_client.h"
#include "client/session.h"
#include "runtime/event_loop.h"
#include "runtime/net/network.h"
#include "tetherfs/client_options.h"

namespace tetherfs::client {

// Returns a client with its own client id and connections. Does no I/O: the first call fetches the
// placement map. Create, use and destroy the client on `loop`, or while `loop` is not running.
// `loop` and `network` must outlive the client, and the client must outlive its Tasks.
//
// Throws SetupError if options.pinned_server is not in config.servers.
[[nodiscard]] std::unique_ptr<ExtendedClient> create_client(
    runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
    const ClientOptions& options = {}, const ChunkClientDecorator& decorate_chunks = {});

}  // namespace tetherfs::client
