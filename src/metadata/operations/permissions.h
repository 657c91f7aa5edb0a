#pragma once

#include <cstdint>

#include "metadata/state/object.h"

// The POSIX permission rules, as Linux applies them.
namespace tetherfs::metadata {

inline constexpr std::uint32_t kModeMask = 07777;

[[nodiscard]] bool is_root(const proto::Credentials& caller);
// True for root, and for the root of a user namespace that maps the owner and the group of
// `object`.
[[nodiscard]] bool is_privileged(const proto::Credentials& caller, const Attributes& object);
// The root of a user namespace that maps the owner counts as root.
[[nodiscard]] bool is_owner_or_root(const proto::Credentials& caller, const Attributes& object);
[[nodiscard]] bool is_in_group(const proto::Credentials& caller, std::uint32_t gid);
[[nodiscard]] bool may_keep_setgid(const proto::Credentials& caller, const Attributes& object);
[[nodiscard]] bool may_change_uid(const proto::Credentials& caller, const Attributes& object,
                                  std::uint32_t new_uid);
[[nodiscard]] bool may_change_gid(const proto::Credentials& caller, const Attributes& object,
                                  std::uint32_t new_gid);

[[nodiscard]] bool has_access(const proto::Credentials& caller, const Attributes& object,
                              std::string_view access_acl, std::uint32_t access_mask);
[[nodiscard]] inline bool has_access(const proto::Credentials& caller, const Object& object,
                                     std::uint32_t access_mask) {
  return has_access(caller, object, object.access_acl, access_mask);
}

// A user needs the directories of others for the paths of their own objects.
[[nodiscard]] bool is_visible_in_trash(const proto::Credentials& caller, const Object& object);

// Clears the bits that would run a changed file with its owner's or group's privileges. Like Linux,
// keeps a setgid bit only if the group may not execute the file and `caller` could set that bit.
void clear_privilege_bits(const proto::Credentials& caller, Attributes& file);

}  // namespace tetherfs::metadata
