#pragma once

#include <xxhash.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace tetherfs {

// Hashes `bytes` and integer or enum `fields`. Unlike absl::Hash, the result is the same in every
// process.
template <typename... Fields>
[[nodiscard]] std::uint64_t hash_fields(std::string_view bytes, Fields... fields) {
  const std::array<std::uint64_t, sizeof...(Fields)> words{static_cast<std::uint64_t>(fields)...};
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(words.data(), sizeof(words)));
}

}  // namespace tetherfs
