#pragma once

#include <cstddef>

#include "runtime/net/tcp_listener.h"

namespace tetherfs::server {

// Divides a server's descriptors, so that no number of connections keeps it from opening a file.
struct DescriptorBudget {
  int max_store_files = 0;
  std::size_t max_connections = 0;
  runtime::ListenerOptions listener;
};

// Throws SetupError if `descriptor_limit` is too low for `shard_count` shards.
[[nodiscard]] DescriptorBudget divide_descriptors(std::size_t descriptor_limit,
                                                  std::size_t shard_count);

// Returns DescriptorBudget::max_connections for the current limit of the process, which another
// process can change. A limit that is too low counts as the lowest valid one.
[[nodiscard]] std::size_t get_max_connections(std::size_t shard_count);

}  // namespace tetherfs::server
