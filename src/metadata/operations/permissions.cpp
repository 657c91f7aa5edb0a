#include "metadata/operations/permissions.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/access.h"
#include "base/acl.h"
#include "base/planted_bug.h"

namespace tetherfs::metadata {

bool is_root(const proto::Credentials& caller) { return caller.uid() == 0; }

bool is_owner_or_root(const proto::Credentials& caller, const Attributes& object) {
  return is_root(caller) || caller.uid() == object.uid;
}

bool is_in_group_or_root(const proto::Credentials& caller, std::uint32_t gid) {
  const auto& groups = caller.supplementary_groups();
  return is_root(caller) || caller.gid() == gid ||
         std::find(groups.begin(), groups.end(), gid) != groups.end();
}

bool has_access(const proto::Credentials& caller, const Attributes& object,
                std::string_view access_acl, std::uint32_t access_mask) {
  if (is_acl_consulted(caller.uid(), object, access_acl, access_mask)) {
    const auto get_membership = [&](std::uint32_t gid) {
      return is_in_group_or_root(caller, gid) ? Membership::kMember : Membership::kNonMember;
    };
    return is_permitted_by_acl(caller.uid(), get_membership, object, access_acl, access_mask);
  }
  return is_access_permitted(caller.uid(), is_in_group_or_root(caller, object.gid), object,
                             access_mask);
}

bool is_visible_in_trash(const proto::Credentials& caller, const Object& object) {
  return is_owner_or_root(caller, object) || is_planted(PlantedBug::kTrashIgnoresOwner) ||
         (object.is_directory() && has_access(caller, object, kAccessExecute));
}

void clear_privilege_bits(const proto::Credentials& caller, Attributes& file) {
  file.mode &= ~std::uint32_t{S_ISUID};
  if ((file.mode & S_IXGRP) != 0 || !is_in_group_or_root(caller, file.gid)) {
    file.mode &= ~std::uint32_t{S_ISGID};
  }
}

}  // namespace tetherfs::metadata
