#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cstdint>

#include "verify/model/tree.h"

namespace tetherfs::verify {

[[nodiscard]] inline bool is_superuser(const Credentials& user) { return user.uid == 0; }

[[nodiscard]] inline bool acts_as_owner(const Credentials& user, const Inode& inode) {
  return is_superuser(user) || user.uid == inode.uid;
}

[[nodiscard]] inline bool is_group_member(const Credentials& user, std::uint32_t gid) {
  return user.gid == gid || std::ranges::count(user.supplementary_groups, gid) > 0;
}

[[nodiscard]] inline bool acts_as_group_member(const Credentials& user, std::uint32_t gid) {
  return is_superuser(user) || is_group_member(user, gid);
}

// Exactly one class of permission bits applies: the owner's, else the group's, else the others'.
[[nodiscard]] inline bool has_access(const Credentials& user, const Inode& inode,
                                     std::uint32_t access_mask) {
  if (is_superuser(user)) {
    return (access_mask & kAccessExecute) == 0 || inode.type == ObjectType::kDirectory ||
           (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  const unsigned shift = user.uid == inode.uid ? 6 : is_group_member(user, inode.gid) ? 3 : 0;
  return (inode.mode >> shift & access_mask) == access_mask;
}

[[nodiscard]] inline bool is_setgid_executable(std::uint32_t mode) {
  return (mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0;
}

inline void clear_privilege_bits(const Credentials& user, Inode& inode) {
  const bool clears_setgid =
      is_setgid_executable(inode.mode) || !acts_as_group_member(user, inode.gid);
  inode.mode &= ~(clears_setgid ? S_ISUID | S_ISGID : S_ISUID);
}

}  // namespace tetherfs::verify
