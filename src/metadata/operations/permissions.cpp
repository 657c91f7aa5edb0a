#include "metadata/operations/permissions.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/access.h"
#include "base/acl.h"
#include "base/planted_bug.h"

namespace tetherfs::metadata {
namespace {

bool is_id_mapped(const google::protobuf::RepeatedPtrField<proto::UserNamespace::IdRange>& ranges,
                  std::uint32_t id) {
  return std::any_of(ranges.begin(), ranges.end(), [id](const auto& range) {
    return contains_id({range.first_id(), range.id_count()}, id);
  });
}

}  // namespace

bool is_root(const proto::Credentials& caller) { return caller.uid() == 0; }

bool is_privileged(const proto::Credentials& caller, const Attributes& object) {
  return is_root(caller) || (is_id_mapped(caller.user_namespace().uid_ranges(), object.uid) &&
                             (is_id_mapped(caller.user_namespace().gid_ranges(), object.gid) ||
                              is_planted(PlantedBug::kNamespaceIgnoresGid)));
}

bool is_owner_or_root(const proto::Credentials& caller, const Attributes& object) {
  return is_root(caller) || caller.uid() == object.uid ||
         is_id_mapped(caller.user_namespace().uid_ranges(), object.uid);
}

bool is_in_group(const proto::Credentials& caller, std::uint32_t gid) {
  const auto& groups = caller.supplementary_groups();
  return caller.gid() == gid || std::find(groups.begin(), groups.end(), gid) != groups.end();
}

bool may_keep_setgid(const proto::Credentials& caller, const Attributes& object) {
  return is_in_group(caller, object.gid) || is_privileged(caller, object);
}

bool may_change_uid(const proto::Credentials& caller, const Attributes& object,
                    std::uint32_t new_uid) {
  return (caller.uid() == object.uid && new_uid == object.uid) ||
         (is_privileged(caller, object) &&
          is_privileged(caller, {.uid = new_uid, .gid = object.gid}));
}

bool may_change_gid(const proto::Credentials& caller, const Attributes& object,
                    std::uint32_t new_gid) {
  return (caller.uid() == object.uid && (new_gid == object.gid || is_in_group(caller, new_gid))) ||
         (is_privileged(caller, object) &&
          is_privileged(caller, {.uid = object.uid, .gid = new_gid}));
}

bool has_access(const proto::Credentials& caller, const Attributes& object,
                std::string_view access_acl, std::uint32_t access_mask) {
  if (is_privileged(caller, object)) return is_privileged_access_permitted(object, access_mask);
  if (is_acl_consulted(caller.uid(), object, access_acl, access_mask)) {
    const auto get_membership = [&](std::uint32_t gid) {
      return is_in_group(caller, gid) ? Membership::kMember : Membership::kNonMember;
    };
    return is_permitted_by_acl(caller.uid(), get_membership, object, access_acl, access_mask);
  }
  return is_access_permitted(caller.uid(), is_in_group(caller, object.gid), object, access_mask);
}

bool is_visible_in_trash(const proto::Credentials& caller, const Object& object) {
  return is_owner_or_root(caller, object) || is_planted(PlantedBug::kTrashIgnoresOwner) ||
         (object.is_directory() && has_access(caller, object, kAccessExecute));
}

void clear_privilege_bits(const proto::Credentials& caller, Attributes& file) {
  file.mode &= ~std::uint32_t{S_ISUID};
  if ((file.mode & S_IXGRP) != 0 || !may_keep_setgid(caller, file)) {
    file.mode &= ~std::uint32_t{S_ISGID};
  }
}

}  // namespace tetherfs::metadata
