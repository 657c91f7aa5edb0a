// Brings back the removed servers whose restored disks a forced recovery needs. The other servers
// drop the messages of a removed one. It leaves again once its replicas and fragments have moved.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "client/config.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::cli {

// Returns once every server that answers has a map that lists `servers`.
void readmit_servers(const client::ClientConfig& config,
                     const std::vector<proto::ServerInfo>& servers, double timeout_seconds);

// Returns once no stripe has a fragment on a removed server, except on `lost_servers`. Readmits
// those that run, and waits for the rebuild of the others' fragments. Throws SetupError if that
// rebuild is impossible.
void recover_removed_fragments(const client::ClientConfig& config,
                               const std::set<std::uint32_t>& lost_servers, double timeout_seconds);

}  // namespace tetherfs::cli
