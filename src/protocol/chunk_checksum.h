#pragma once

#include <cstdint>
#include <string_view>

namespace tetherfs::protocol {

// The checksum that accompanies file data in the messages of chunk.proto, where `seed` is 0.
[[nodiscard]] std::uint64_t compute_data_checksum(std::string_view data, std::uint64_t seed = 0);

}  // namespace tetherfs::protocol
