#pragma once

#include "server/config.h"

namespace tetherfs::server {

// Runs a server on real threads, sockets and files until SIGTERM or SIGINT. Call it before the
// process has other threads. Throws SetupError if the server cannot start.
void run_daemon(const ServerConfig& config);

}  // namespace tetherfs::server
