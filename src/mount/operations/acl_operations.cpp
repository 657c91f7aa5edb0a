#include "mount/operations/acl_operations.h"

#include <optional>
#include <string>
#include <utility>

#include "base/acl.h"
#include "client/cache/cache_view.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// An empty `acl` is none.
Reply make_acl_reply(MountState& state, fuse_ino_t node, std::string acl, std::size_t max_bytes) {
  state.acls.record_acl(node, acl);
  if (acl.empty()) return Error::kNoAttribute;
  for (const AclEntry& entry : decode_acl(acl).value_or(Acl())) {
    if (entry.tag == AclTag::kGroup) state.permissions.get_recent_groups().record_use(entry.id);
  }
  return XattrReply{std::move(acl), max_bytes};
}

// The permissions of a directory stay cached while other clients change its entries.
std::optional<std::string> find_directory_acl(MountState& state, fuse_ino_t node) {
  const Credentials root;
  client::CacheView view(state.client.get_cache(), root);
  const auto hit = view.find_permissions(state.nodes.get_object(node));
  if (!hit) return std::nullopt;
  return hit->value->access_acl.empty()
             ? ""
             : apply_mode_to_acl(hit->value->access_acl, hit->value->mode);
}

Task<Reply> fetch_acl(Upcall upcall, fuse_ino_t node, bool has_masked_mode, std::size_t max_bytes) {
  MountState& state = upcall.get_state();
  const ObjectId id = state.nodes.get_object(node);
  const Context context = upcall.get_context_without_groups();
  while (true) {
    const auto acl =
        co_await state.client.get_xattr(context, id, std::string(kAccessAclName), Via::kDescriptor);
    // Error::kUnsupported is that of a symbolic link, or of a server of an earlier release.
    if (!acl && acl.error() != Error::kNoAttribute && acl.error() != Error::kUnsupported)
      co_return acl.error();
    if (acl || !has_masked_mode) co_return make_acl_reply(state, node, acl.value_or(""), max_bytes);
    // The ACL was removed after the GETATTR. Without one, the kernel would give the owning group
    // the permissions of the old mask.
    const auto object = co_await state.client.get_attributes(context, id, Via::kDescriptor);
    if (!object) co_return object.error();
    if (object->has_access_acl) continue;
    const std::string minimal_acl =
        encode_acl({{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kOther}});
    co_return make_acl_reply(state, node, apply_mode_to_acl(minimal_acl, object->mode), max_bytes);
  }
}

}  // namespace

void serve_access_acl(fuse_req_t request, fuse_ino_t node, std::size_t max_bytes) {
  const Upcall upcall(request);
  MountState& state = upcall.get_state();
  const bool has_masked_mode = state.acls.take_masked_mode(upcall.get_thread(), node);
  if (auto acl = find_directory_acl(state, node); acl && (!has_masked_mode || !acl->empty())) {
    return upcall.send_reply(make_acl_reply(state, node, std::move(*acl), max_bytes));
  }
  // The daemon's own calls must not wait for the partitions of their paths. The kernel caches no
  // error, and lets root override this one.
  if (state.syscall_threads.contains(upcall.get_thread()) && fuse_req_ctx(request)->uid == 0) {
    return upcall.send_reply(Error::kAccessDenied);
  }
  Upcall::serve(request, fetch_acl, node, has_masked_mode, max_bytes);
}

}  // namespace tetherfs::mount
