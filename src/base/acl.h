#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "tetherfs/acl.h"
#include "tetherfs/types.h"

// The rules of POSIX ACLs, as Linux applies them. Each ACL argument is a valid value of its
// extended attribute, or empty. The mode overrides the permissions that an access ACL has for the
// owner, the mask and others, so a chmod does not rewrite the ACL.
namespace tetherfs {

enum class Membership : std::uint8_t { kNonMember, kMember, kUnknown };

[[nodiscard]] inline bool is_acl_name(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

// If this is false, the mode decides alone. Linux also ignores an ACL whose mask is empty.
[[nodiscard]] inline bool is_acl_consulted(std::uint32_t uid, const Attributes& object,
                                           std::string_view access_acl, std::uint32_t access_mask) {
  return !access_acl.empty() && access_mask != 0 && uid != 0 && uid != object.uid &&
         (object.mode & S_IRWXG) != 0;
}

// Requires is_acl_consulted. Returns true only if that holds for any value of each unknown
// membership.
[[nodiscard]] bool is_permitted_by_acl(
    std::uint32_t uid, absl::FunctionRef<Membership(std::uint32_t gid)> get_membership,
    const Attributes& object, std::string_view access_acl, std::uint32_t access_mask);

// Returns the permissions that any caller without the user id 0 and the group id 0 may have. An
// owner can give itself all.
[[nodiscard]] std::uint32_t get_permissions_without_root(const Attributes& object,
                                                         std::string_view access_acl);

// Returns the nine permission bits that the nonempty `acl` implies.
[[nodiscard]] std::uint32_t get_acl_mode(std::string_view acl);

// Returns whether `acl` says more than its mode.
[[nodiscard]] bool is_extended_acl(std::string_view acl);

// Returns `access_acl` with the permissions of `mode`.
[[nodiscard]] std::string apply_mode_to_acl(std::string_view access_acl, std::uint32_t mode);

// Returns the value of the extended attribute `name`, Error::kNoAttribute, or Error::kUnsupported
// for a symbolic link.
Result<std::string> get_acl_value(std::string_view name, const Attributes& object,
                                  std::string_view access_acl, std::string_view default_acl);

}  // namespace tetherfs
