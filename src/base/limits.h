#pragma once

#include <cstddef>
#include <cstdint>

namespace tetherfs {

inline constexpr std::uint32_t kProtocolVersion = 1;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;

inline constexpr std::size_t kMaxFrameBytes = 8 * kMebibyte;
inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxSymlinkTargetBytes = 4095;
inline constexpr std::size_t kMaxInlineFileBytes = 32 * kKibibyte;
inline constexpr std::size_t kMaxSupplementaryGroups = 1024;
inline constexpr std::uint32_t kMaxLinkCount = 65000;

// Larger page sizes are reduced to this value.
inline constexpr std::uint32_t kMaxPageEntries = 4096;
// Objects per request. The client splits larger batches.
inline constexpr std::size_t kMaxAttributeBatch = 4096;
inline constexpr std::size_t kMaxPathBatch = 64;
inline constexpr std::size_t kMaxOpenReportBatch = 65536;
// resolve_paths returns Error::kNameTooLong for a longer path.
inline constexpr std::size_t kMaxResolvedPathBytes = 64 * kKibibyte;

inline constexpr unsigned kMinObjectNumberBits = 4;
inline constexpr unsigned kMaxObjectNumberBits = 40;
inline constexpr unsigned kDefaultObjectNumberBits = 32;

}  // namespace tetherfs
