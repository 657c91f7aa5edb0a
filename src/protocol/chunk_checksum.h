#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/functional/function_ref.h>

namespace tetherfs::protocol {

// The checksum that accompanies file data in the messages of chunk.proto, where `seed` is 0.
[[nodiscard]] std::uint64_t compute_data_checksum(std::string_view data, std::uint64_t seed = 0);

// Returns compute_data_checksum(data), and passes `visit_block` each `block_bytes` of it, while
// they are still in the processor's cache.
[[nodiscard]] std::uint64_t compute_checksum_by_blocks(
    std::string_view data, std::size_t block_bytes,
    absl::FunctionRef<void(std::size_t index, std::string_view block)> visit_block);

}  // namespace tetherfs::protocol
