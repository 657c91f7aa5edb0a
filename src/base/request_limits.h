#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// Limits on one request or reply.
namespace tetherfs {

// Linux's limit. The library sends all groups of its process, since no kernel checks any for it.
inline constexpr std::size_t kMaxRequestGroups = 65536;
inline constexpr std::size_t kMaxChunkBatch = 1024;

// The mutations that a client sends to one partition, from its oldest one in progress on. The
// partition stores at most this many of its replies.
inline constexpr std::uint64_t kMaxMutationWindow = 16384;

// Larger page sizes are reduced to this value.
inline constexpr std::uint32_t kMaxPageEntries = 4096;
// Path components after the first in one lookup.
inline constexpr int kMaxFurtherNames = 64;
// Objects per request. The client splits larger batches.
inline constexpr std::size_t kMaxAttributeBatch = 4096;
inline constexpr std::size_t kMaxSubtreeBatch = 512;
inline constexpr std::size_t kMaxPathBatch = 64;
inline constexpr std::size_t kMaxOpenReportBatch = 65536;
inline constexpr std::size_t kMaxOpenReportPartitions = 64;
// resolve_paths returns Error::kNameTooLong for a longer path.
inline constexpr std::size_t kMaxResolvedPathBytes = 64 * kKibibyte;

}  // namespace tetherfs
