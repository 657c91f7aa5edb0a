#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cstdint>
#include <functional>

#include "verify/model/acl.h"

namespace tetherfs::verify {

[[nodiscard]] inline bool is_superuser(const Credentials& user) { return user.uid == 0; }

[[nodiscard]] inline bool has_mapping(const Credentials& user, const std::vector<IdRange>& ranges,
                                      std::uint64_t id) {
  return is_superuser(user) || std::ranges::any_of(ranges, [id](IdRange range) {
           return range.first_id <= id && id < std::uint64_t{range.first_id} + range.id_count;
         });
}

// The rule of user_namespaces(7) for capabilities over files.
[[nodiscard]] inline bool has_capabilities(const Credentials& user, const Inode& inode) {
  return has_mapping(user, user.user_namespace.uid_ranges, inode.uid) &&
         has_mapping(user, user.user_namespace.gid_ranges, inode.gid);
}

// CAP_FOWNER needs no mapping of the group.
[[nodiscard]] inline bool acts_as_owner(const Credentials& user, const Inode& inode) {
  return user.uid == inode.uid || has_mapping(user, user.user_namespace.uid_ranges, inode.uid);
}

[[nodiscard]] inline bool is_group_member(const Credentials& user, std::uint32_t gid) {
  return user.gid == gid || std::ranges::count(user.supplementary_groups, gid) > 0;
}

[[nodiscard]] inline bool acts_as_group_member(const Credentials& user, const Inode& inode) {
  return has_capabilities(user, inode) || is_group_member(user, inode.gid);
}

// For a user other than the owner.
[[nodiscard]] inline bool has_acl_access(const Credentials& user, const Inode& inode,
                                         const Acl& acl, std::uint32_t access_mask) {
  const auto grants_access = [&](const AclEntry& entry) {
    return (entry.permissions & access_mask) == access_mask;
  };
  const auto select_entries = [&](const auto& predicate) {
    Acl selected = acl;
    std::erase_if(selected, std::not_fn(predicate));
    return selected;
  };
  Acl matches = select_entries(
      [&](const AclEntry& entry) { return entry.tag == AclTag::kUser && entry.id == user.uid; });
  if (matches.empty()) {
    matches = select_entries([&](const AclEntry& entry) {
      return (entry.tag == AclTag::kGroup && is_group_member(user, entry.id)) ||
             (entry.tag == AclTag::kOwningGroup && is_group_member(user, inode.gid));
    });
  }
  if (matches.empty()) return grants_access(acl.back());
  return std::ranges::any_of(matches, grants_access) &&
         grants_access(*std::ranges::find(acl, AclTag::kMask, &AclEntry::tag));
}

// Exactly one class of permission bits applies: the owner's, else the group's, else the others'.
[[nodiscard]] inline bool has_access(const Credentials& user, const Inode& inode,
                                     std::uint32_t access_mask) {
  if (has_capabilities(user, inode)) {
    return (access_mask & kAccessExecute) == 0 || inode.type == ObjectType::kDirectory ||
           (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  // Unlike acl(5), Linux ignores an ACL whose mask is empty.
  const Acl acl = read_acl(inode, kAccessAclName);
  if (!acl.empty() && user.uid != inode.uid && (inode.mode & S_IRWXG) != 0)
    return has_acl_access(user, inode, acl, access_mask);
  const unsigned shift = user.uid == inode.uid ? 6 : is_group_member(user, inode.gid) ? 3 : 0;
  return (inode.mode >> shift & access_mask) == access_mask;
}

[[nodiscard]] inline bool is_setgid_executable(std::uint32_t mode) {
  return (mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0;
}

inline void clear_privilege_bits(const Credentials& user, Inode& inode) {
  const bool clears_setgid = is_setgid_executable(inode.mode) || !acts_as_group_member(user, inode);
  inode.mode &= ~(clears_setgid ? S_ISUID | S_ISGID : S_ISUID);
}

}  // namespace tetherfs::verify
