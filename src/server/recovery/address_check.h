// A copy of a server has its id and its key. If it started elsewhere, the other servers would take
// its messages for those of the original, and stop serving. A server is the original if the address
// that the cluster map gives it leads to its own socket.
#pragma once

#include <memory>

#include "protocol/cluster.pb.h"
#include "runtime/tls/tls_context.h"
#include "server/config.h"

namespace tetherfs::server {

// Call before the server listens or contacts another. Throws SetupError if another process answers
// at that address. If nothing does, it throws only with `may_be_copy`, because the network may not
// be ready.
void validate_own_address(const ServerConfig& config, const proto::ClusterMap& map,
                          const std::shared_ptr<runtime::TlsContext>& key, bool may_be_copy);

}  // namespace tetherfs::server
