#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "cli/cluster_directory.h"
#include "cli/cluster_health.h"

namespace tetherfs::cli {

// Starts each server that is not running, with `shard_count` shards if given. Returns once every
// group is fully replicated, or has been available for a few seconds without becoming so. Throws
// SetupError if a server exits or `timeout` passes; the other servers then keep running.
ClusterHealth start_servers(const ClusterDirectory& directory,
                            std::optional<std::uint32_t> shard_count, std::chrono::seconds timeout);

// Returns the number of servers that were running, once all have exited.
std::size_t stop_servers(const ClusterDirectory& directory);

}  // namespace tetherfs::cli
