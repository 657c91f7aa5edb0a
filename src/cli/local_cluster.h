#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "cli/cluster_directory.h"
#include "cli/cluster_health.h"

namespace tetherfs::cli {

// Starts each server that is neither running nor removed, with `shard_count` shards if given.
// Returns once every group is fully replicated, or has been available for a few seconds without
// becoming so. Throws SetupError if a server exits or `timeout` passes; the other servers then keep
// running.
ClusterHealth start_servers(const ClusterDirectory& directory,
                            std::optional<std::uint32_t> shard_count, std::chrono::seconds timeout);

// Adds servers to the running cluster until the highest id is `server_count`, and starts them as
// start_servers does. A repeated call finishes an interrupted one.
ClusterHealth add_servers(const ClusterDirectory& directory, std::uint32_t server_count,
                          std::optional<std::uint32_t> shard_count, std::chrono::seconds timeout);

// Returns the number of servers that were running, once all have exited.
std::size_t stop_servers(const ClusterDirectory& directory);

}  // namespace tetherfs::cli
