#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "protocol/lease.pb.h"

namespace tetherfs::protocol {

// Cookies 0 to 2 are the start of a listing, "." and "..".
inline constexpr std::uint64_t kMinCookie = 3;
inline constexpr std::uint64_t kMaxCookie = std::numeric_limits<std::int64_t>::max();

// A part of an object that a client may cache under a grant from the object's partition.
struct LeaseItem {
  // All attributes, the content and the extended attributes. The object has a name.
  static constexpr std::uint64_t kAttributes = 0;
  // The mode, owner, group and parent link of a directory. The directory has not been removed.
  static constexpr std::uint64_t kPermissions = 1;
  // All entries of a directory.
  static constexpr std::uint64_t kListing = 2;

  ObjectId object{};
  // One of the constants, or the cookie of a name in the directory, present or absent.
  std::uint64_t part = kAttributes;

  [[nodiscard]] bool is_entry() const { return part >= kMinCookie; }

  auto operator<=>(const LeaseItem&) const = default;

  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming)
  friend Hash AbslHashValue(Hash hash, const LeaseItem& item) {
    return Hash::combine(std::move(hash), item.object, item.part);
  }
};

// Limits of one Request.
inline constexpr std::size_t kMaxLeaseRequests = 4;
inline constexpr std::size_t kMaxReleasedItems = 1024;  // Per LeaseRequest.
inline constexpr std::size_t kMaxPrefetchedEntries = 4;
inline constexpr std::size_t kMaxRevalidatedItems = 1024;

// Returns the position of `name` in every listing. `name_hash_seed` is that of the
// FileSystemParameters.
[[nodiscard]] std::uint64_t compute_cookie(std::string_view name, std::uint64_t name_hash_seed);

inline void encode(LeaseItem item, proto::LeaseItem& message) {
  message.set_object(to_underlying(item.object));
  message.set_part(item.part);
}

[[nodiscard]] inline LeaseItem decode(const proto::LeaseItem& message) {
  return {ObjectId{message.object()}, message.part()};
}

}  // namespace tetherfs::protocol
