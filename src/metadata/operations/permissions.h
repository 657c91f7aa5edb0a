#pragma once

#include <cstdint>

#include "protocol/namespace.pb.h"
#include "tetherfs/types.h"

// The POSIX permission rules, as Linux applies them.
namespace tetherfs::metadata {

inline constexpr std::uint32_t kModeMask = 07777;

[[nodiscard]] bool is_root(const proto::Credentials& caller);
[[nodiscard]] bool is_owner_or_root(const proto::Credentials& caller, const Attributes& object);
[[nodiscard]] bool is_in_group_or_root(const proto::Credentials& caller, std::uint32_t gid);

[[nodiscard]] bool has_access(const proto::Credentials& caller, const Attributes& object,
                              std::uint32_t access_mask);

// Clears the bits that would run a changed file with its owner's or group's privileges. Like Linux,
// keeps a setgid bit only if the group may not execute the file and `caller` could set that bit.
void clear_privilege_bits(const proto::Credentials& caller, Attributes& file);

}  // namespace tetherfs::metadata
