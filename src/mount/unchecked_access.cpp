#include "mount/unchecked_access.h"

#include <linux/capability.h>
#include <sys/syscall.h>

#include <string>

#include "base/acl.h"
#include "base/namespace_limits.h"
#include "client/cache/cache_view.h"
#include "mount/threads/current_call.h"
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

// `call` is a permission query. R_OK, W_OK and X_OK equal the bits of an access mask.
std::uint32_t get_queried_access(const SystemCall& call) {
  constexpr std::uint32_t kAllAccess = kAccessRead | kAccessWrite | kAccessExecute;
#ifdef SYS_access
  if (call.number == SYS_access) return call.arguments[1] & kAllAccess;
#endif
  if (call.number == SYS_faccessat || call.number == SYS_faccessat2)
    return call.arguments[2] & kAllAccess;
  return kAccessExecute;
}

}  // namespace

bool is_squashed_root(const Upcall& upcall) {
  return upcall.get_state().client.get_principal().squashes_root &&
         fuse_req_ctx(upcall.get_request())->uid == 0 && !upcall.get_caller().is_daemon;
}

Task<Result<void>> check_squashed_access(const Upcall& upcall, ObjectId object) {
  const SystemCall call = co_await wait_for_system_call(upcall);
  std::optional<std::uint32_t> access_mask;
  if (call.is_permission_query()) access_mask = get_queried_access(call);
  const Context context = upcall.get_context();
  if (upcall.get_state().nodes.is_connected_directory(upcall.get_header().node)) {
    const bool is_searchable =
        client::CacheView(upcall.get_client().get_cache(), context.credentials)
            .find_permissions(object, kAccessExecute)
            .has_value();
    if (is_searchable && access_mask.value_or(kAccessExecute) == kAccessExecute) co_return {};
    // Only the kernel's stack tells a directory on the path from the last one.
    const auto stack = read_kernel_stack(upcall.get_thread());
    if (stack && stack->is_path_walk) {
      if (is_searchable) co_return {};
      access_mask = kAccessExecute;
    } else if (access_mask != kAccessExecute && (!stack || stack->is_32_bit_call)) {
      co_return {};
    }
  }
  if (!access_mask) co_return {};
  const auto checked = co_await upcall.get_client().check_access(context, object, *access_mask);
  if (checked.has_error(Error::kAccessDenied)) co_return checked.error();
  co_return {};
}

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
