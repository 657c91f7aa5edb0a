#include <linux/capability.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include <absl/algorithm/container.h>

#include "base/access.h"
#include "client/recovery/recovery.h"
#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/threads/user_namespace.h"
#include "mount/tree/path_check.h"
#include "mount/unchecked_access.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

bool are_hard_links_protected() {
  return std::ifstream("/proc/sys/fs/protected_hardlinks").get() != '0';
}

// The servers grant such a caller any access, whatever capabilities it has.
bool is_assumed_privileged(const Credentials& caller, const Attributes& object) {
  return caller.uid == 0 || is_id_mapped(caller.user_namespace.uid_ranges, object.uid);
}

// Applies fs.protected_hardlinks, as proc(5) defines it, to attributes that the kernel has not
// seen.
Task<Result<void>> check_link_permission(const Upcall& upcall, Context context, Attributes object) {
  if (context.credentials.uid == object.uid || !are_hard_links_protected())
    co_return Result<void>{};
  const bool is_privilege_assumed = is_assumed_privileged(context.credentials, object);
  if (is_privilege_assumed && !lacks_capability(upcall.get_thread(), CAP_FOWNER))
    co_return Result<void>{};
  constexpr mode_t kExecutableSetgid = S_ISGID | S_IXGRP;
  if (object.type != ObjectType::kFile || (object.mode & S_ISUID) != 0 ||
      (object.mode & kExecutableSetgid) == kExecutableSetgid) {
    co_return Error::kNotPermitted;
  }
  if (is_privilege_assumed && context.credentials.uid == 0) {
    const auto is_confirmed =
        co_await confirm_unchecked_access(upcall, object, kAccessRead | kAccessWrite);
    if (!is_confirmed) co_return is_confirmed.error();
    if (!*is_confirmed) co_return Error::kNotPermitted;
  }
  const auto access =
      co_await upcall.get_client().check_access(context, object.id, kAccessRead | kAccessWrite);
  if (access) co_return Result<void>{};
  co_return access.has_error(Error::kAccessDenied) ? Error::kNotPermitted : access.error();
}

// For an object that the kernel has not checked at all. Returns false if check_link_permission
// could accept it because of a capability or a group list that the caller may not have.
Task<Result<bool>> confirm_link_permission(const Upcall& upcall, Credentials caller,
                                           Attributes object) {
  if (caller.uid == object.uid || !are_hard_links_protected()) co_return true;
  if (is_assumed_privileged(caller, object))
    co_return has_capability(upcall.get_thread(), CAP_FOWNER);
  co_return co_await confirm_unchecked_access(upcall, object, kAccessRead | kAccessWrite);
}

// For a descriptor, the kernel has checked permissions that another client may have changed.
Task<Result<Attributes>> link_node(const Upcall& upcall, fuse_ino_t node, ObjectId directory,
                                   const std::string& name) {
  MountState& state = upcall.get_state();
  const Context context = upcall.get_context();
  const ObjectId id = state.nodes.get_object(node);
  if ((context.credentials.uid != 0 || lacks_capability(upcall.get_thread(), CAP_FOWNER)) &&
      !state.client.get_recovery().has_inherited_result(context.operation_id)) {
    const auto object = co_await state.client.get_attributes(context, id, Via::kDescriptor);
    if (!object) co_return object;
    // The kernel tests these two bits before its GETATTR.
    if ((object->mode & (S_ISUID | S_ISGID)) != 0 ||
        !state.permissions.record_reply(upcall.get_thread(), node, to_stat(*object))) {
      const auto permitted = co_await check_link_permission(upcall, context, *object);
      if (!permitted) co_return permitted.error();
    }
  }
  co_return co_await state.client.create_link(context, id, directory, name);
}

// Links the object that has replaced `node` at `source`. Fails with Error::kStale if an ancestor
// has moved, because that object may then never have had the path, or if the caller's permission
// is uncertain, or for a symbolic link that the call may follow. Each further attempt needs another
// replacement.
Task<Result<void>> link_replacement(const Upcall& upcall, fuse_ino_t node, const NodeEntry& source,
                                    ObjectId directory, const std::string& name,
                                    bool may_follow_symlink) {
  MountState& state = upcall.get_state();
  const Context context = upcall.get_context();
  const std::string path = state.nodes.get_directories().get_path(source.parent);
  for (ObjectId previous_id = state.nodes.get_object(node);;) {
    const auto object =
        co_await state.client.lookup(context, get_directory(upcall, source), source.name);
    if (!object) co_return to_entry_error(object.error());
    if (std::exchange(previous_id, object->id) == object->id)
      co_return Error::kNotFound;  // `directory` was removed.
    const bool is_current = co_await is_path_current(state, source.parent);
    if (!is_current || state.nodes.get_directories().get_path(source.parent) != path)
      co_return Error::kStale;
    if (object->type == ObjectType::kDirectory) co_return Error::kNotPermitted;
    if (object->type == ObjectType::kSymlink && may_follow_symlink) co_return Error::kStale;
    const auto is_confirmed =
        co_await confirm_link_permission(upcall, context.credentials, *object);
    if (!is_confirmed) co_return is_confirmed.error();
    if (!*is_confirmed) co_return Error::kStale;
    const auto permitted = co_await check_link_permission(upcall, context, *object);
    if (permitted.has_error(Error::kStale)) continue;
    if (!permitted) co_return permitted;
    const auto linked = co_await state.client.create_link(context, object->id, directory, name);
    if (linked) co_return Result<void>();
    if (!linked.has_error(Error::kStale)) co_return linked.error();
  }
}

// The reply to the link of a replacement names `node`, because the kernel refuses another file
// type, and holds the lock of that inode. It has no timeout, so the next use of the new name looks
// it up.
Task<Result<Attributes>> get_replaced_attributes(const Upcall& upcall, fuse_ino_t node) {
  return upcall.get_client().get_attributes(upcall.get_context_without_groups(),
                                            upcall.get_state().nodes.get_object(node),
                                            Via::kDescriptor);
}

Task<Reply> serve_replaced_link(const Upcall& upcall, fuse_ino_t node, const NodeEntry& source,
                                ObjectId directory, const std::string& name,
                                bool may_follow_symlink) {
  const auto orphan = co_await get_replaced_attributes(upcall, node);
  if (!orphan) co_return orphan.error();
  const auto status =
      co_await link_replacement(upcall, node, source, directory, name, may_follow_symlink);
  if (!status) co_return status.error();
  co_return upcall.make_mutation_reply(orphan, node);
}

// With flags, a link's source can be a descriptor, which needs no lookup. `names` were looked up by
// a call with the registers of `call`, and include that of a symbolic link which it has followed.
Task<bool> is_flagged_link_of_name(const Upcall& upcall, SystemCall call,
                                   std::vector<std::string> names) {
  const auto address = call.find_flagged_link_source();
  if (!address) co_return false;
  const SyscallThreadPool::Handle thread = co_await upcall.get_state().syscall_threads.acquire();
  if (!thread) co_return false;
  const auto compare_name = [caller = upcall.get_thread(), address, names] {
    const std::filesystem::path path = read_string_argument(caller, *address).value_or("");
    return absl::c_linear_search(names, path.filename().native()) ? 1 : 0;
  };
  co_return co_await thread->run(compare_name) == 1;
}

// After ESTALE the kernel resolves both paths again, but only once.
Task<Reply> create_link(Upcall upcall, fuse_ino_t node, ObjectId directory, std::string name) {
  MountState& state = upcall.get_state();
  const ObjectId object = state.nodes.get_object(node);
  const auto source_entry = state.operands.find_link_source(upcall.get_thread(), object);
  const auto source_names = state.operands.list_link_source_names(upcall.get_thread());
  const bool was_refused = state.operands.start_link(upcall.get_thread()) == object;
  state.files.start_link(upcall.get_caller(), node);
  const auto linked = co_await link_node(upcall, node, directory, name);
  if (linked && linked->id != object) {  // A predecessor has linked the replacement.
    const auto orphan = co_await get_replaced_attributes(upcall, node);
    if (!orphan) co_return Error::kOutcomeUnknown;
    co_return upcall.make_mutation_reply(orphan, node);
  }
  if (linked && linked->type == ObjectType::kFile)
    co_return upcall.make_mutation_reply(linked, node);
  // No lookup finds a refused object again, so the caller has passed its descriptor.
  if (!linked.has_error(Error::kStale) || was_refused) co_return upcall.make_mutation_reply(linked);
  const auto source = co_await state.client.get_attributes(upcall.get_context_without_groups(),
                                                           object, Via::kHandle);
  if (source) co_return Error::kNotFound;  // `directory` was removed.
  if (!source.has_error(Error::kStale)) co_return source.error();
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (source_entry) {
    const bool has_flags = !call.is_link_of_name();
    if (!has_flags || co_await is_flagged_link_of_name(upcall, call, source_names))
      co_return co_await serve_replaced_link(upcall, node, *source_entry, directory, name,
                                             has_flags);
  }
  state.operands.record_link_refusal(upcall.get_thread(), object);
  bind_saved_state(upcall, call);
  co_return Error::kStale;
}

}  // namespace

void add_link_operations(fuse_lowlevel_ops& operations) {
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, create_link, node, get_object(request, parent), name);
  };
}

}  // namespace tetherfs::mount
