#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "tetherfs/acl.h"
#include "verify/model/tree.h"

// POSIX ACLs as acl(5) describes them. They share only their encoding with the product.
namespace tetherfs::verify {

[[nodiscard]] inline Acl read_acl(const Inode& inode, std::string_view name) {
  if (inode.xattrs.empty()) return {};
  const auto value = inode.xattrs.find(std::string(name));
  return value == inode.xattrs.end() ? Acl() : *decode_acl(value->second);
}

// Returns the entries that correspond to permission bits, each with the shift of those.
[[nodiscard]] inline std::array<std::pair<AclEntry*, unsigned>, 3> list_class_entries(Acl& acl) {
  const auto find_entry = [&](AclTag tag) { return &*std::ranges::find(acl, tag, &AclEntry::tag); };
  return {{{find_entry(AclTag::kOwner), 6},
           {find_entry(acl.size() > 3 ? AclTag::kMask : AclTag::kOwningGroup), 3},
           {find_entry(AclTag::kOther), 0}}};
}

// `acl` must not be empty.
inline void set_access_acl(Inode& inode, Acl acl) {
  inode.mode &= ~ACCESSPERMS;
  for (const auto& [entry, shift] : list_class_entries(acl))
    inode.mode |= entry->permissions << shift;
  inode.xattrs.erase(std::string(kAccessAclName));
  if (acl.size() > 3) inode.xattrs.emplace(kAccessAclName, encode_acl(acl));
}

inline void copy_mode_to_acl(Inode& inode) {
  Acl acl = read_acl(inode, kAccessAclName);
  if (acl.empty()) return;
  for (const auto& [entry, shift] : list_class_entries(acl))
    entry->permissions = inode.mode >> shift & S_IRWXO;
  set_access_acl(inode, std::move(acl));
}

// For a new `inode`.
inline void apply_default_acl_or_umask(const Inode& parent, std::uint32_t umask, Inode& inode) {
  if (inode.type == ObjectType::kSymlink) return;
  Acl acl = read_acl(parent, kDefaultAclName);
  if (acl.empty()) {
    inode.mode &= ~(umask & ACCESSPERMS);
    return;
  }
  if (inode.type == ObjectType::kDirectory) inode.xattrs.emplace(kDefaultAclName, encode_acl(acl));
  for (const auto& [entry, shift] : list_class_entries(acl))
    entry->permissions &= inode.mode >> shift;
  set_access_acl(inode, std::move(acl));
}

}  // namespace tetherfs::verify
