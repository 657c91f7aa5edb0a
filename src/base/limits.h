#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tetherfs {

// A connection uses the highest version that is in the ranges of both sides.
inline constexpr std::uint32_t kMinProtocolVersion = 1;
inline constexpr std::uint32_t kMaxProtocolVersion = 1;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;

inline constexpr std::size_t kMaxFrameBytes = 8 * kMebibyte;
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxSymlinkTargetBytes = 4095;
inline constexpr std::size_t kMaxSupplementaryGroups = 1024;
// Linux's limit. The library sends all groups of its process, since no kernel checks any for it.
inline constexpr std::size_t kMaxRequestGroups = 65536;
// The uid ranges, and the gid ranges, of a user namespace. Linux has the same limit.
inline constexpr int kMaxIdRanges = 340;
inline constexpr std::uint32_t kMaxLinkCount = 65000;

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
inline constexpr std::size_t kMaxChunkBatch = 1024;

inline constexpr std::string_view kXattrNamespace = "user.";
inline constexpr std::string_view kTrustedXattrNamespace = "trusted.";
inline constexpr std::size_t kMaxXattrValueBytes = 64 * kKibibyte;
// The names and values of one object.
inline constexpr std::size_t kMaxXattrBytesPerObject = 128 * kKibibyte;
inline constexpr std::size_t kMaxXattrsPerObject = 250;

// Disjoint ranges that one owner may lock in one file.
inline constexpr int kMaxLockRangesPerOwner = 1024;
// The registrations and abandoned marks of one file.
inline constexpr std::uint32_t kMaxWritersPerFile = 16384;
inline constexpr std::size_t kMaxHostFieldBytes = 255;

// The mutations that a client sends to one partition, from its oldest one in progress on. The
// partition stores at most this many of its replies.
inline constexpr std::uint64_t kMaxMutationWindow = 16384;

// Larger page sizes are reduced to this value.
inline constexpr std::uint32_t kMaxPageEntries = 4096;
// Path components after the first in one lookup.
inline constexpr int kMaxFurtherNames = 64;
// The content of a larger file is not prefetched.
inline constexpr std::size_t kMaxPrefetchBytes = 256 * kKibibyte;
// Objects per request. The client splits larger batches.
inline constexpr std::size_t kMaxAttributeBatch = 4096;
inline constexpr std::size_t kMaxSubtreeBatch = 512;
inline constexpr std::size_t kMaxPathBatch = 64;
inline constexpr std::size_t kMaxOpenReportBatch = 65536;
inline constexpr std::size_t kMaxOpenReportPartitions = 64;
// resolve_paths returns Error::kNameTooLong for a longer path.
inline constexpr std::size_t kMaxResolvedPathBytes = 64 * kKibibyte;

inline constexpr unsigned kMinObjectNumberBits = 4;
inline constexpr unsigned kMaxObjectNumberBits = 40;
inline constexpr unsigned kDefaultObjectNumberBits = 32;

}  // namespace tetherfs
