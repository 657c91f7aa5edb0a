#pragma once

#include <cstdint>

#include "protocol/space.pb.h"

namespace tetherfs::protocol {

// The `total_bytes` of a server without a disk that takes chunks. 0 means that the size is unknown.
inline constexpr std::uint64_t kNoDiskTotalBytes = 1;

// Such a server is not full: writes succeed without it, as they do without an unreachable one.
[[nodiscard]] inline bool lacks_writable_disk(const proto::Space& chunk_space) {
  return chunk_space.total_bytes() == kNoDiskTotalBytes;
}

}  // namespace tetherfs::protocol
