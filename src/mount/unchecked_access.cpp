#include "mount/unchecked_access.h"

#include <linux/capability.h>

#include <string>

#include "base/acl.h"
#include "base/limits.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/user_namespace.h"

namespace tetherfs::mount {
namespace {

bool has_true_identity(const Upcall& upcall) {
  static const bool can_read_threads = has_own_proc_file_system();
  if (!can_read_threads || upcall.get_thread() == kUnknownThread) return false;
  if (fuse_req_ctx(upcall.get_request())->uid == 0)
    return has_capability(upcall.get_thread(), CAP_DAC_OVERRIDE);
  gid_t unused_group = 0;
  const int group_count = fuse_req_getgroups(upcall.get_request(), /*size=*/0, &unused_group);
  return group_count >= 0 && std::cmp_less_equal(group_count, kMaxSupplementaryGroups);
}

}  // namespace

Task<Result<bool>> confirm_unchecked_access(const Upcall& upcall, Attributes object,
                                            std::uint32_t access_mask) {
  if (has_true_identity(upcall)) co_return true;
  const Context context = upcall.get_context_without_groups();
  const Credentials& caller = context.credentials;
  const auto is_granted = [&](std::uint32_t class_bits) {
    const std::uint32_t required_bits = access_mask * (class_bits / S_IRWXO);
    return (object.mode & required_bits) == required_bits;
  };
  if (caller.uid == object.uid) co_return is_granted(S_IRWXU);
  if (!object.has_access_acl || (object.mode & S_IRWXG) == 0)
    co_return is_granted(S_IRWXG) && (caller.gid == object.gid || is_granted(S_IRWXO));
  const auto acl = co_await upcall.get_client().get_xattr(
      context, object.id, std::string(kAccessAclName), Via::kDescriptor);
  if (acl.has_error(Error::kNoAttribute)) co_return false;
  if (!acl) co_return acl.error();
  const auto get_membership = [&](std::uint32_t gid) {
    return gid == caller.gid ? Membership::kMember : Membership::kUnknown;
  };
  co_return is_permitted_by_acl(caller.uid, get_membership, object, *acl, access_mask);
}

}  // namespace tetherfs::mount
