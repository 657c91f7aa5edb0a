#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/units.h"

// Limits on names, objects and their metadata.
namespace tetherfs {

inline constexpr std::size_t kMaxNameBytes = 255;
inline constexpr std::size_t kMaxSymlinkTargetBytes = 4095;
inline constexpr std::size_t kMaxSupplementaryGroups = 1024;
// The uid ranges, and the gid ranges, of a user namespace. Linux has the same limit.
inline constexpr int kMaxIdRanges = 340;
inline constexpr std::uint32_t kMaxLinkCount = 65000;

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

inline constexpr unsigned kMinObjectNumberBits = 4;
inline constexpr unsigned kMaxObjectNumberBits = 40;
inline constexpr unsigned kDefaultObjectNumberBits = 32;

}  // namespace tetherfs
