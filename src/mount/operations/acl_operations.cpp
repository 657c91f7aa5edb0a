#include "mount/operations/acl_operations.h"

#include <sys/syscall.h>

#include <chrono>
#include <string>
#include <tuple>
#include <utility>
#include <variant>

#include "base/acl.h"
#include "client/cache/cache_view.h"
#include "mount/cache/directory_cache.h"
#include "mount/threads/current_call.h"
#include "mount/upcall.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kRefreshPollInterval{1};
constexpr int kMaxRefreshPollCount = 100;
// Writes and new entries also raise the change time, so it may never stay the same.
constexpr int kMaxChangeTimeComparisonCount = 8;

// An empty `acl` is none.
Reply make_acl_reply(MountState& state, fuse_ino_t node, std::string acl, std::size_t max_bytes) {
  state.acls.record_acl(node, acl);
  if (acl.empty()) return Error::kNoAttribute;
  for (const AclEntry& entry : decode_acl(acl).value_or(Acl())) {
    if (entry.tag == AclTag::kGroup) state.permissions.get_recent_groups().record_use(entry.id);
  }
  return XattrReply{std::move(acl), max_bytes};
}

// Returns whether the caller asks for the ACL of `object`, and not for a permission. If /proc does
// not show that, it holds for the users whose permissions depend on no ACL.
Task<bool> is_acl_query(const Upcall& upcall, const Attributes& object) {
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (call.number)
    co_return call.number == SYS_getxattr || call.number == SYS_lgetxattr ||
        call.number == SYS_fgetxattr;
  const std::uint32_t uid = upcall.get_context_without_groups().credentials.uid;
  co_return uid == 0 || uid == object.uid;
}

// Without an ACL, a check that began before its removal would give the owning group the permissions
// of the old mask.
Task<Reply> make_removed_acl_reply(Upcall upcall, fuse_ino_t node, Attributes object,
                                   std::size_t max_bytes) {
  std::string acl;
  if (!co_await is_acl_query(upcall, object)) {
    acl = apply_mode_to_acl(
        encode_acl({{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}}), object.mode);
  }
  co_return make_acl_reply(upcall.get_state(), node, std::move(acl), max_bytes);
}

Task<Reply> fetch_access_acl(Upcall upcall, fuse_ino_t node, std::size_t max_bytes) {
  MountState& state = upcall.get_state();
  const ObjectId id = state.nodes.get_object(node);
  const Context context = upcall.get_context_without_groups();
  while (true) {
    const auto acl =
        co_await state.client.get_xattr(context, id, std::string(kAccessAclName), Via::kDescriptor);
    // Error::kUnsupported is that of a symbolic link, or of a server of an earlier release.
    if (!acl && acl.error() != Error::kNoAttribute && acl.error() != Error::kUnsupported)
      co_return acl.error();
    if (acl || !state.acls.has_had_acl(node))
      co_return make_acl_reply(state, node, acl.value_or(""), max_bytes);
    const auto object = co_await state.client.get_attributes(context, id, Via::kDescriptor);
    if (!object) co_return object.error();
    if (object->has_access_acl) continue;
    co_return co_await make_removed_acl_reply(upcall, node, *object, max_bytes);
  }
}

Task<Reply> get_access_acl(Upcall upcall, fuse_ino_t node, std::size_t max_bytes) {
  MountState& state = upcall.get_state();
  // The permissions of a directory stay cached while other clients change its entries.
  const Credentials root;
  if (const auto hit = client::CacheView(state.client.get_cache(), root)
                           .find_permissions(state.nodes.get_object(node))) {
    const auto& directory = *hit->value;
    if (directory.access_acl.empty() && state.acls.has_had_acl(node)) {
      const Attributes object{.mode = directory.mode, .uid = directory.uid};
      co_return co_await make_removed_acl_reply(upcall, node, object, max_bytes);
    }
    co_return make_acl_reply(
        state, node,
        directory.access_acl.empty() ? "" : apply_mode_to_acl(directory.access_acl, directory.mode),
        max_bytes);
  }
  // The daemon's own calls must not wait for the partitions of their paths. The kernel caches no
  // error, and lets root override this one.
  if (state.syscall_threads.contains(upcall.get_thread()) &&
      fuse_req_ctx(upcall.get_request())->uid == 0) {
    co_return Error::kAccessDenied;
  }
  co_return co_await fetch_access_acl(upcall, node, max_bytes);
}

// Returns an ACL that gives each user the permissions that `object` with `acl` gives. It names the
// owner and the group by their ids, so it does not depend on the kernel's inode.
std::string make_self_contained_acl(const Attributes& object, std::string_view acl) {
  const std::uint32_t mask = (object.mode & S_IRWXG) >> 3;
  Acl result{{AclTag::kUser, object.uid, (object.mode & S_IRWXU) >> 6}};
  // Linux ignores an ACL whose mask is empty.
  const Acl plain_acl{{AclTag::kOwningGroup, 0, mask}};
  for (const AclEntry& entry :
       acl.empty() || mask == 0 ? plain_acl : decode_acl(acl).value_or(Acl())) {
    if (entry.tag == AclTag::kOwningGroup) {
      result.push_back({AclTag::kGroup, object.gid, entry.permissions & mask});
    } else if (entry.tag == AclTag::kUser || entry.tag == AclTag::kGroup) {
      result.push_back({entry.tag, entry.id, entry.permissions & mask});
    }
  }
  result.push_back({AclTag::kOther, 0, object.mode & S_IRWXO});
  return encode_acl(result);
}

// Reads the owner, the mode and the ACL of one state of `node`.
Task<Result<std::string>> fetch_self_contained_acl(const Upcall& upcall, fuse_ino_t node) {
  client::ExtendedClient& client = upcall.get_client();
  const ObjectId id = upcall.get_state().nodes.get_object(node);
  const Credentials root;
  if (const auto hit = client::CacheView(client.get_cache(), root).find_permissions(id)) {
    const auto& directory = *hit->value;
    co_return make_self_contained_acl(
        {.mode = directory.mode, .uid = directory.uid, .gid = directory.gid}, directory.access_acl);
  }
  const Context context = upcall.get_context_without_groups();
  auto object = co_await client.get_attributes(context, id, Via::kDescriptor);
  for (int count = 0; object; ++count) {
    if (!object->has_access_acl) co_return make_self_contained_acl(*object, "");
    const auto acl =
        co_await client.get_xattr(context, id, std::string(kAccessAclName), Via::kDescriptor);
    if (!acl && acl.error() != Error::kNoAttribute) co_return acl.error();
    const Attributes earlier = *object;
    object = co_await client.get_attributes(context, id, Via::kDescriptor);
    if (acl && object &&
        std::tie(object->uid, object->gid, object->mode) ==
            std::tie(earlier.uid, earlier.gid, earlier.mode) &&
        (object->change_time == earlier.change_time || count >= kMaxChangeTimeComparisonCount)) {
      co_return make_self_contained_acl(*object, *acl);
    }
  }
  co_return object.error();
}

// The kernel applies an ACL to the owner and the group that its inode has by then, which can be
// those of an earlier or a later state. It uses the reply for this one check, and validates
// nothing.
Task<Reply> answer_access_acl(Upcall upcall, fuse_ino_t node, std::size_t max_bytes) {
  MountState& state = upcall.get_state();
  Reply reply = co_await get_access_acl(upcall, node, max_bytes);
  if (!std::holds_alternative<XattrReply>(reply) || state.sealed_inodes.is_caching_enabled() ||
      upcall.get_caller().is_daemon ||
      !(co_await wait_for_system_call(upcall)).is_permission_query()) {
    co_return reply;
  }
  auto acl = co_await fetch_self_contained_acl(upcall, node);
  if (!acl) co_return acl.error();
  co_return XattrReply{std::move(*acl), max_bytes};
}

// The invalidation would also end the attribute timeout of such a node.
bool is_cached_as_sealed(MountState& state, fuse_ino_t node) {
  if (!state.sealed_inodes.is_caching_enabled()) return false;
  if (state.nodes.is_connected_directory(node)) return true;
  const Credentials root;
  const auto hit = client::CacheView(state.client.get_cache(), root)
                       .find_attributes(state.nodes.get_object(node));
  return hit && hit->value.is_sealed;
}

// The kernel keeps an ACL without a timeout, unless the inode is invalidated during the GETXATTR.
// That also discards the reply to a statx(2) of the daemon, which a loop of these calls could
// starve.
Task<Reply> prevent_caching(Upcall upcall, fuse_ino_t node, Task<Reply> handler) {
  MountState& state = upcall.get_state();
  Reply reply = co_await handler;
  if (is_cached_as_sealed(state, node)) co_return reply;
  for (int count = 0;
       count < kMaxRefreshPollCount && !upcall.get_caller().is_daemon &&
       (state.permissions.is_refreshing(node) || state.kernel.get_calls().is_refreshing_size(node));
       ++count) {
    co_await runtime::sleep_for(state.loop, kRefreshPollInterval);
  }
  state.kernel.discard_replies(state.nodes.get_kernel_node(node));
  co_return reply;
}

}  // namespace

void serve_access_acl(fuse_req_t request, fuse_ino_t node, std::size_t max_bytes) {
  const Upcall upcall(request);
  if (DirectoryCache* cache = upcall.get_state().directory_cache;
      cache != nullptr && cache->has_attribute_timeout(node)) {
    return upcall.send_reply(Error::kNoAttribute);
  }
  serve_acl(upcall, node, answer_access_acl(upcall, node, max_bytes));
}

void serve_acl(const Upcall& upcall, fuse_ino_t node, Task<Reply> handler) {
  upcall.spawn(prevent_caching(upcall, node, std::move(handler)), CancelOn::kFatalSignal);
}

}  // namespace tetherfs::mount
