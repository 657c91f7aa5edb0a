#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "server/config.h"

namespace tetherfs::server {

// Returns the lowest memory limit of this process's control group and its ancestors, or the
// machine's memory if that is less. `root` is the directory that holds proc/ and sys/.
[[nodiscard]] std::size_t get_memory_limit(const std::filesystem::path& root = "/");

// Returns half of the server's share of the machine's memory, which is its share of the processors,
// and at most half of get_memory_limit.
[[nodiscard]] std::size_t get_default_memory_budget(std::uint32_t shard_count);

// Divides `budget_bytes` among everything whose memory grows with the namespace or its rate of
// change. config.shard_count must be set.
void divide_memory_budget(std::size_t budget_bytes, ServerConfig& config);

}  // namespace tetherfs::server
