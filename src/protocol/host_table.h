#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/eviction.pb.h"

namespace tetherfs::protocol {

// Bounds the size of the cluster map.
inline constexpr int kMaxHostTableSize = 16384;

[[nodiscard]] constexpr bool is_evicted_epoch(std::uint64_t epoch) { return epoch % 2 == 1; }

// Returns Request.host_key, which is 0 only for an empty name. Partitions store the result.
[[nodiscard]] std::uint64_t compute_host_key(std::string_view name);

[[nodiscard]] std::uint64_t get_host_epoch(const proto::HostTable& table, std::string_view name);

// Adds 1 to the epoch of `name`, in a map that replaces `map_version`.
void advance_host_epoch(proto::HostTable& table, std::string_view name, std::uint64_t map_version);

}  // namespace tetherfs::protocol
