#include "mount/operations/directory_getattr.h"

#include "client/cache/cache_view.h"
#include "mount/cache/directory_cache.h"
#include "mount/kernel_types.h"
#include "mount/threads/current_call.h"
#include "mount/tree/path_check.h"
#include "mount/tree/rename.h"
#include "mount/unchecked_access.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// About half of all upcalls are this case of get_directory_attributes, which needs no coroutine.
// Returns false if it has not answered.
bool try_answer_from_cache(const Upcall& upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (state.is_stopping || upcall.find_walker() != nullptr || is_squashed_root(upcall)) {
    return false;
  }
  const auto hit =
      client::CacheView(state.client.get_cache(), {}).find_attributes(state.nodes.get_object(node));
  if (!hit || has_saved_state(upcall) ||
      state.nodes.get_directories().has_duplicate_on_path(node) ||
      !is_path_confirmed_by_cache(state, node) ||
      (state.directory_cache != nullptr && !state.directory_cache->try_admit_walk(upcall)) ||
      !state.permissions.record_reply(thread, node, to_stat(hit->value))) {
    return false;
  }
  state.threads.record_get_attributes(thread);
  std::ignore = upcall.get_call().record_get_attributes(node);
  if (node == FUSE_ROOT_ID) state.sealed_inodes.record_root(hit->value.is_sealed);
  upcall.send_reply(hit->value);
  return true;
}

// A SyscallThread opens the root to reach inodes of any partition, so it must not wait for that of
// the root. The kernel discards this reply, and checks the permissions that the inode has. Returns
// false if it has not answered.
bool try_answer_own_root_check(const Upcall& upcall) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  const auto cached = state.permissions.find_permissions(FUSE_ROOT_ID);
  if (!cached || state.is_stopping || !state.syscall_threads.contains(thread) ||
      upcall.find_walker() != nullptr || state.permissions.is_statx_thread(thread) ||
      fuse_lowlevel_notify_inval_inode(&state.session, state.nodes.get_kernel_node(FUSE_ROOT_ID),
                                       /*off=*/-1, /*len=*/0) != 0) {
    return false;
  }
  upcall.send_reply(Attributes{.id = state.nodes.get_root_object(),
                               .type = ObjectType::kDirectory,
                               .mode = cached->mode & ALLPERMS,
                               .uid = cached->uid,
                               .gid = cached->gid});
  return true;
}

// The inode of each operand of a rename(2) has had current permissions during that call, and the
// servers check them again. A request would wait for the directory's transactions, while the caller
// blocks all other renames of the mount.
std::optional<Attributes> find_attributes_for_rename(const Upcall& upcall, fuse_ino_t node) {
  if (!upcall.get_call().is_locked_rename_check()) return std::nullopt;
  MountState& state = upcall.get_state();
  const auto sample = state.directory_attributes.find_last_sample(state.nodes.get_object(node));
  if (!sample) return std::nullopt;
  const struct stat values = to_stat(*sample);
  const PermissionRefresher::Permissions permissions{values.st_mode, values.st_uid, values.st_gid};
  return state.permissions.find_permissions(node) == permissions ? sample : std::nullopt;
}

Task<Reply> get_directory_attributes(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (DentryWalker* walker = upcall.find_walker()) {
    const auto attributes = co_await walker->answer_get_attributes(state.nodes.get_object(node));
    if (state.directory_cache != nullptr)
      std::ignore = co_await state.directory_cache->admit_walk(upcall);
    co_return attributes ? Reply(*attributes) : attributes.error();
  }
  state.threads.record_get_attributes(thread);
  if (upcall.get_call().has_blocked_rename()) co_await wait_for_blocked_rename(upcall);
  const auto path_status = co_await check_path(upcall, node);
  if (!path_status) co_return path_status.error();
  if (is_squashed_root(upcall)) {
    const auto permitted = co_await check_squashed_access(upcall, state.nodes.get_object(node));
    if (!permitted) co_return permitted.error();
  }
  const std::optional<Attributes> sample = find_attributes_for_rename(upcall, node);
  const Result<Attributes> attributes =
      sample ? *sample : co_await state.directory_attributes.get_attributes(thread, node);
  if (!attributes) co_return attributes.error();
  if (state.directory_cache != nullptr) {
    const auto admitted = co_await state.directory_cache->admit_walk(upcall);
    if (!admitted) co_return admitted.error();
  }
  const struct stat values = to_stat(*attributes);
  if (!state.permissions.record_reply(thread, node, values)) {
    const bool is_refreshed = co_await state.permissions.wait_for_refresh(thread, node, values);
    if (!is_refreshed) co_return Error::kStale;
  }
  if (node == FUSE_ROOT_ID) state.sealed_inodes.record_root(attributes->is_sealed);
  co_return *attributes;
}

}  // namespace

void serve_directory_getattr(fuse_req_t request, fuse_ino_t node) {
  const Upcall upcall(request);
  upcall.get_state().directory_users.record_caller(upcall.get_thread());
  if (try_answer_from_cache(upcall, node)) return;
  if (node == FUSE_ROOT_ID && try_answer_own_root_check(upcall)) return;
  Upcall::serve(request, get_directory_attributes, node);
}

}  // namespace tetherfs::mount
