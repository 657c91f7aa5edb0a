#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace tetherfs::protocol {

// The checksum that accompanies file data in the messages of chunk.proto.
[[nodiscard]] inline std::uint64_t compute_data_checksum(std::string_view data) {
  return XXH3_64bits(data.data(), data.size());
}

}  // namespace tetherfs::protocol
