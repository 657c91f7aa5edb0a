#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tetherfs/result.h"

// POSIX ACLs. As on Linux, they are the values of two extended attributes.
namespace tetherfs {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";
inline constexpr std::size_t kMaxAclEntries = 64;

// The values are those of Linux.
enum class AclTag : std::uint8_t {
  kOwner = 1,
  kUser = 2,
  kOwningGroup = 4,
  kGroup = 8,
  kMask = 16,
  kOther = 32,
};

struct AclEntry {
  AclTag tag = AclTag::kOwner;
  std::uint32_t id = 0;           // The uid of kUser or the gid of kGroup, and otherwise 0.
  std::uint32_t permissions = 0;  // An access mask.

  auto operator<=>(const AclEntry&) const = default;
};

// Ordered by tag.
using Acl = std::vector<AclEntry>;

// Returns the value of the extended attribute. Validates nothing.
[[nodiscard]] std::string encode_acl(const Acl& acl);

// Gives Error::kAclTooLarge, Error::kUnsupported for an unknown version, or Error::kInvalidArgument
// for a value that Linux refuses. A value without entries is valid, and means no ACL.
Result<Acl> decode_acl(std::string_view value);

}  // namespace tetherfs
