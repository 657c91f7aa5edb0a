#pragma once

#include <algorithm>
#include <cstdint>

#include "base/content_limits.h"
#include "base/units.h"

namespace tetherfs::chunk {

// Returns the bytes of a data disk of `total_bytes` that only repairs may use.
[[nodiscard]] inline std::uint64_t get_repair_reserve(std::uint64_t total_bytes) {
  return total_bytes / 20;
}

// The built-in disk is refilled only as a whole, so its reserve covers only copies that it missed.
[[nodiscard]] inline std::uint64_t get_builtin_repair_reserve(std::uint64_t total_bytes) {
  return std::min<std::uint64_t>(get_repair_reserve(total_bytes), 1024 * kMebibyte);
}

// Returns the bytes of a reserve that the conversion of replicated chunks leaves free. It needs the
// rest to free a cluster that is full of replicas. Repairs and repacking need space for fragments.
[[nodiscard]] inline std::uint64_t get_conversion_margin(std::uint64_t total_bytes,
                                                         bool is_builtin) {
  const std::uint64_t reserve_bytes =
      is_builtin ? get_builtin_repair_reserve(total_bytes) : get_repair_reserve(total_bytes);
  return std::min(reserve_bytes, std::max<std::uint64_t>(reserve_bytes / 2, 4 * kMaxChunkBytes));
}

}  // namespace tetherfs::chunk
