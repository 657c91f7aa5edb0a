#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// Limits of a connection.
namespace tetherfs {

// A connection uses the highest version that is in the ranges of both sides.
inline constexpr std::uint32_t kMinProtocolVersion = 1;
inline constexpr std::uint32_t kMaxProtocolVersion = 1;

inline constexpr std::size_t kMaxFrameBytes = 8 * kMebibyte;

}  // namespace tetherfs
