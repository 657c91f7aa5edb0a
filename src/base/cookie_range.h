#pragma once

#include <cstdint>

namespace tetherfs {

// The range that DirectoryEntry::cookie promises.
inline constexpr std::uint64_t kMinCookie = 3;
inline constexpr std::uint64_t kMaxCookie = (std::uint64_t{1} << 63) - 1;

[[nodiscard]] constexpr bool is_valid_cookie(std::uint64_t cookie) {
  return cookie >= kMinCookie && cookie <= kMaxCookie;
}

}  // namespace tetherfs
