#include "mount/implied_groups.h"

#include <linux/fuse.h>

#include <ranges>

#include "base/access.h"
#include "base/acl.h"

namespace tetherfs::mount {
namespace {

std::optional<PermissionRefresher::Permissions> find_checked_permissions(const Upcall& upcall,
                                                                         fuse_ino_t node) {
  if (upcall.get_thread() != kUnknownThread) return std::nullopt;
  // Root passes each check without a group, and a key that squashes root must gain none.
  if (fuse_req_ctx(upcall.get_request())->uid == 0) return std::nullopt;
  return upcall.get_state().permissions.find_permissions(node);
}

// If several groups have the permissions, the caller may be in any. A named one is preferred,
// because a member of the owning group may also keep a setgid bit.
void add_acl_group(const Attributes& object, std::string_view acl, std::uint32_t access_mask,
                   Credentials& caller) {
  const auto is_permitted_with = [&](std::uint32_t added_gid) {
    const auto get_membership = [&](std::uint32_t gid) {
      return gid == caller.gid || gid == added_gid ? Membership::kMember : Membership::kNonMember;
    };
    return is_permitted_by_acl(caller.uid, get_membership, object, acl, access_mask);
  };
  if (is_permitted_with(caller.gid)) return;
  const Acl entries = decode_acl(acl).value_or(Acl());
  for (const AclEntry& entry : std::views::reverse(entries)) {
    const std::uint32_t gid = entry.tag == AclTag::kGroup ? entry.id : object.gid;
    if ((entry.tag == AclTag::kGroup || entry.tag == AclTag::kOwningGroup) &&
        is_permitted_with(gid)) {
      return caller.supplementary_groups.push_back(gid);
    }
  }
}

}  // namespace

std::uint32_t get_checked_access_mask(std::uint32_t opcode) {
  switch (opcode) {
    case FUSE_LOOKUP:
      return kAccessExecute;
    case FUSE_READDIR:
    case FUSE_GETXATTR:
      return kAccessRead;
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return kAccessWrite;
    case FUSE_CREATE:
    case FUSE_TMPFILE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return kAccessWrite | kAccessExecute;
    default:
      return 0;
  }
}

void add_implied_group(const Upcall& upcall, fuse_ino_t node, std::uint32_t access_mask,
                       Context& context) {
  const auto inode = find_checked_permissions(upcall, node);
  if (!inode) return;
  const Attributes object{.mode = inode->mode, .uid = inode->uid, .gid = inode->gid};
  const std::string_view acl = upcall.get_state().acls.get_acl(node);
  if (is_acl_consulted(context.credentials.uid, object, acl, access_mask)) {
    return add_acl_group(object, acl, access_mask, context.credentials);
  }
  const auto is_permitted = [&](bool is_in_group) {
    return is_access_permitted(context.credentials.uid, is_in_group, object, access_mask);
  };
  if (is_permitted(true) && !is_permitted(false)) {
    context.credentials.supplementary_groups.push_back(inode->gid);
  }
}

void add_implied_groups(const Upcall& upcall, const AttributeChanges& changes, Context& context) {
  const fuse_ino_t node = upcall.get_header().node;
  const auto inode = find_checked_permissions(upcall, node);
  if (!inode) return;
  auto& groups = context.credentials.supplementary_groups;
  if (changes.gid && changes.gid != inode->gid) groups.push_back(*changes.gid);
  // The kernel clears the bit for a caller outside the group.
  if ((changes.mode.value_or(0) & S_ISGID) != 0) groups.push_back(inode->gid);
  if (changes.modification_time && !changes.size) {
    add_implied_group(upcall, node, kAccessWrite, context);
  }
}

}  // namespace tetherfs::mount
