#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// Limits on file data.
namespace tetherfs {

inline constexpr std::uint64_t kMaxFileBytes = std::uint64_t{1} << 50;
// File data per stored extent. A larger file belongs in chunks.
inline constexpr std::size_t kMaxInlineBytes = 32 * kKibibyte;
// File data per log entry. Compaction moves such extents into a chunk.
inline constexpr std::size_t kMaxInlineWriteBytes = 128 * kKibibyte;
inline constexpr std::size_t kMaxChunkBytes = 4 * kMebibyte;
inline constexpr std::size_t kMaxExtentsPerWrite = 256;
// The total length of the extents of one write, holes included.
inline constexpr std::size_t kMaxWriteBytes = 1024 * kMebibyte;
// Limits of the client's unbuffered calls, which hold all their data in memory.
inline constexpr std::size_t kMaxAtomicWriteBytes = 64 * kMebibyte;
inline constexpr std::size_t kMaxReadFileBytes = 1024 * kMebibyte;
// The content of a larger file is not prefetched.
inline constexpr std::size_t kMaxPrefetchBytes = 256 * kKibibyte;

}  // namespace tetherfs
