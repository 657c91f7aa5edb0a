#include <fstream>
#include <string>

#include "base/access.h"
#include "client/recovery/recovery.h"
#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

bool are_hard_links_protected() {
  return std::ifstream("/proc/sys/fs/protected_hardlinks").get() != '0';
}

// Applies fs.protected_hardlinks, as proc(5) defines it, to attributes that the kernel has not
// seen.
Task<Result<void>> check_link_permission(Client& client, Context context, Attributes object) {
  const uid_t uid = context.credentials.uid;
  if (uid == 0 || uid == object.uid ||
      is_id_mapped(context.credentials.user_namespace.uid_ranges, object.uid) ||
      !are_hard_links_protected())
    co_return Result<void>{};
  constexpr mode_t kExecutableSetgid = S_ISGID | S_IXGRP;
  if (object.type != ObjectType::kFile || (object.mode & S_ISUID) != 0 ||
      (object.mode & kExecutableSetgid) == kExecutableSetgid) {
    co_return Error::kNotPermitted;
  }
  const auto access = co_await client.check_access(context, object.id, kAccessRead | kAccessWrite);
  if (access) co_return Result<void>{};
  co_return access.has_error(Error::kAccessDenied) ? Error::kNotPermitted : access.error();
}

// For a descriptor, the kernel has checked permissions that another client may have changed.
Task<Result<Attributes>> link_node(const Upcall& upcall, fuse_ino_t node, ObjectId directory,
                                   const std::string& name) {
  MountState& state = upcall.get_state();
  const Context context = upcall.get_context();
  const ObjectId id = state.nodes.get_object(node);
  if (context.credentials.uid != 0 &&
      !state.client.get_recovery().has_inherited_result(context.operation_id)) {
    const auto object = co_await state.client.get_attributes(context, id, Via::kDescriptor);
    if (!object) co_return object;
    // The kernel tests these two bits before its GETATTR.
    if ((object->mode & (S_ISUID | S_ISGID)) != 0 ||
        !state.permissions.record_reply(upcall.get_thread(), node, to_stat(*object))) {
      const auto permitted = co_await check_link_permission(state.client, context, *object);
      if (!permitted) co_return permitted.error();
    }
  }
  co_return co_await state.client.create_link(context, id, directory, name);
}

// Only the kernel may resolve the operands again. A lookup under a parent that it resolved earlier
// could find a file that never had the source path. ESTALE makes it repeat the call, once.
Task<Reply> create_link(Upcall upcall, fuse_ino_t node, ObjectId directory, std::string name) {
  MountState& state = upcall.get_state();
  const ObjectId object = state.nodes.get_object(node);
  const bool was_refused = state.operands.start_link(upcall.get_thread()) == object;
  state.files.start_link(upcall.get_caller(), node);
  const auto linked = co_await link_node(upcall, node, directory, name);
  if (linked && linked->type == ObjectType::kFile)
    co_return upcall.make_mutation_reply(linked, node);
  // No lookup finds a refused object again, so the caller has passed its descriptor.
  if (!linked.has_error(Error::kStale) || was_refused) co_return upcall.make_mutation_reply(linked);
  const auto source = co_await state.client.get_attributes(upcall.get_context_without_groups(),
                                                           object, Via::kHandle);
  if (source) co_return Error::kNotFound;  // `directory` was removed.
  if (source.has_error(Error::kStale))
    state.operands.record_link_refusal(upcall.get_thread(), object);
  co_return source.error();
}

}  // namespace

void add_link_operations(fuse_lowlevel_ops& operations) {
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, create_link, node, get_object(request, parent), name);
  };
}

}  // namespace tetherfs::mount
