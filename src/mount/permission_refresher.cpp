#include "mount/permission_refresher.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <utility>

#include <spdlog/spdlog.h>

#include "mount/kernel_types.h"
#include "mount/mount_paths.h"
#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kMaxWriteDelay{20};
constexpr std::chrono::milliseconds kLockPollInterval{10};
constexpr std::chrono::milliseconds kProgressPollInterval{1};
constexpr int kMaxLockPollCount = 20;
// A concurrent rename makes an open by path fail.
constexpr int kMaxAttemptCount = 3;

// Returns 0 if the inode of `file` has the permissions that a GETATTR has just put in `current`,
// EAGAIN if the kernel has discarded that reply, or another errno value.
int refresh_status(int file, struct statx& current) {
  constexpr unsigned kMask = STATX_MODE | STATX_UID | STATX_GID;
  struct statx cached{};
  if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, kMask, &current) != 0 ||
      statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kMask, &cached) != 0) {
    return errno;
  }
  const bool is_installed = cached.stx_mode == current.stx_mode &&
                            cached.stx_uid == current.stx_uid && cached.stx_gid == current.stx_gid;
  return is_installed ? 0 : EAGAIN;
}

Task<void> store_result(Task<int> task, std::optional<int>& result, client::Notifier& finished) {
  result = co_await task;
  finished.notify_all();
}

}  // namespace

bool PermissionRefresher::record_reply(pid_t thread, fuse_ino_t node,
                                       const struct stat& attributes) {
  Inode& inode = get_inode(node, attributes);
  if (inode.permissions == get_permissions(attributes) && !inode.is_changed_by_mutation)
    return true;
  if (!threads_.contains(thread)) return false;
  record_unordered_reply(node, attributes);
  if (is_refreshing(node) && refreshes_.at(node)->statx_thread == thread) {
    refreshes_.at(node)->has_reached_node = true;
  }
  return true;
}

Task<bool> PermissionRefresher::wait_for_refresh(pid_t thread, fuse_ino_t node,
                                                 struct stat attributes) {
  // A refresh that starts later installs permissions that are at least as new as `attributes`.
  const std::uint64_t earlier_refresh_count = refresh_count_;
  if (Inode& inode = inodes_.at(node); inode.mutating_thread == thread) inode = {inode.permissions};
  co_await wait_for_mutation(node);
  for (int attempt_count = 0; !record_reply(thread, node, attributes);) {
    std::shared_ptr<Refresh> refresh;
    if (is_refreshing(node)) {
      refresh = refreshes_.at(node);
    } else {
      if (++attempt_count > kMaxAttemptCount) co_return false;
      refresh = std::make_shared<Refresh>(Refresh{.number = ++refresh_count_, .caller = thread});
      scope_.spawn(refresh_inode(node, refresh));
    }
    while (!refresh->has_succeeded.has_value()) co_await refresh_finished_.wait();
    if (refresh->has_succeeded == true && refresh->number > earlier_refresh_count) break;
  }
  co_return true;
}

void PermissionRefresher::refresh_owner(fuse_ino_t node, uid_t owner) {
  const std::optional<Permissions> cached = find_permissions(node);
  if (!inodes_.contains(node) || is_refreshing(node) || (cached && cached->uid == owner)) return;
  scope_.spawn(refresh_inode(node, std::make_shared<Refresh>(Refresh{.number = ++refresh_count_})));
}

void PermissionRefresher::record_mutation_reply(pid_t thread, fuse_ino_t node,
                                                const struct stat& attributes) {
  Inode& inode = get_inode(node, attributes);
  const Permissions permissions = get_permissions(attributes);
  inode = {permissions, thread, inode.permissions != permissions};
  if (is_refreshing(node)) inode.permissions.reset();
}

bool PermissionRefresher::is_mutation_reply(pid_t thread, fuse_ino_t node,
                                            const struct stat& attributes) {
  const Inode& inode = get_inode(node, attributes);
  if (thread == 0 ? !inode.is_changed_by_mutation : inode.mutating_thread != thread) return false;
  return !inode.permissions || inode.permissions == get_permissions(attributes);
}

void PermissionRefresher::record_unordered_reply(fuse_ino_t node, const struct stat& attributes) {
  Inode& inode = get_inode(node, attributes);
  if (inode.permissions != get_permissions(attributes)) inode.permissions.reset();
}

Task<void> PermissionRefresher::delay_write() {
  co_await refresh_finished_.wait(loop_.get_monotonic_time() + kMaxWriteDelay);
}

bool PermissionRefresher::is_statx_thread(pid_t thread) const {
  return std::ranges::any_of(
      refreshes_, [thread](const auto& refresh) { return refresh.second->statx_thread == thread; });
}

PermissionRefresher::Permissions PermissionRefresher::get_permissions(
    const struct stat& attributes) {
  return {attributes.st_mode, attributes.st_uid, attributes.st_gid};
}

PermissionRefresher::Inode& PermissionRefresher::get_inode(fuse_ino_t node,
                                                           const struct stat& attributes) {
  recent_groups_.record_use(attributes.st_gid);
  return inodes_.try_emplace(node, Inode{get_permissions(attributes)}).first->second;
}

Task<void> PermissionRefresher::wait_for_mutation(fuse_ino_t node) {
  const pid_t thread = inodes_.contains(node) ? inodes_.at(node).mutating_thread : 0;
  if (thread == 0) co_return;
  co_await wait_for_progress(threads_, thread);
  const auto inode = inodes_.find(node);
  if (inode != inodes_.end() && inode->second.mutating_thread == thread) {
    inode->second = {inode->second.permissions};
  }
}

Task<void> PermissionRefresher::refresh_inode(fuse_ino_t node, std::shared_ptr<Refresh> refresh) {
  refreshes_[node] = refresh;
  inodes_.at(node).permissions.reset();
  co_await wait_for_mutation(node);
  const std::optional<Permissions> installed = co_await install_current_permissions(node, *refresh);
  if (!installed && failure_log_.try_acquire(loop_.get_monotonic_time())) {
    spdlog::warn("cannot update the permissions of node {}, so its access checks may give ESTALE",
                 node);
  }
  // The reply to a later mutation may be installed before or after.
  const auto inode = inodes_.find(node);
  if (inode != inodes_.end() && inode->second.mutating_thread == 0) {
    inode->second = {installed};
  }
  refresh->has_succeeded = installed.has_value();
  refreshes_.erase(node);
  refresh_finished_.notify_all();
}

Task<std::optional<PermissionRefresher::Permissions>>
PermissionRefresher::install_current_permissions(fuse_ino_t node, Refresh& refresh) {
  SyscallThreadPool::Handle thread = threads_.try_acquire();
  for (int poll_count = 0; !thread && poll_count < kMaxLockPollCount; ++poll_count) {
    co_await runtime::sleep_for(loop_, kLockPollInterval);
    thread = threads_.try_acquire();
  }
  if (!thread) co_return std::nullopt;
  int file = co_await open_node(*thread, node);
  if (file == -EDEADLK) co_return std::nullopt;
  const auto installed = co_await refresh_descriptor(*thread, file, refresh);
  if (installed || !has_own_proc_file_system()) co_return installed;
  const auto open_inode = [caller = refresh.caller, inode = get_identity(node)] {
    return open_through_thread(caller, inode);
  };
  file = co_await run_unless_blocked(*thread, open_inode);
  co_return co_await refresh_descriptor(*thread, file, refresh);
}

Task<std::optional<PermissionRefresher::Permissions>> PermissionRefresher::refresh_descriptor(
    SyscallThread& thread, int file, Refresh& refresh) {
  if (file < 0) co_return std::nullopt;
  refresh.statx_thread = thread.get_id();
  refresh.has_reached_node = false;
  const auto status = std::make_shared<struct statx>();
  const auto call_statx = [file, status] { return refresh_status(file, *status); };
  int error = 0;
  // The kernel discards all replies during a truncation, which may wait for servers.
  while ((error = co_await thread.run(call_statx)) == EAGAIN) {
    co_await runtime::sleep_for(loop_, kProgressPollInterval);
  }
  // `file` may be another object, or an alias of the node.
  if (error != 0 || !refresh.has_reached_node) co_return std::nullopt;
  co_return Permissions{status->stx_mode, status->stx_uid, status->stx_gid};
}

InodeIdentity PermissionRefresher::get_identity(fuse_ino_t node) const {
  const Handle handle = client_.get_handle(nodes_.get_object(node));
  const fuse_entry_param entry = to_entry({.id = handle.id}, handle.file_system);
  return {threads_.get_mount_device().value_or(0), entry.attr.st_ino, nodes_.get_kernel_node(node),
          static_cast<std::uint32_t>(entry.generation)};
}

Task<int> PermissionRefresher::open_node(SyscallThread& thread, fuse_ino_t node) {
  const Handle handle = client_.get_handle(nodes_.get_object(node));
  const auto open_handle = [&threads = threads_, node, inode = get_identity(node)] {
    const int root = threads.open_root();
    return node == FUSE_ROOT_ID ? root : open_by_node_id(root, inode);
  };
  const int file = co_await run_unless_blocked(thread, open_handle);
  const bool may_refuse_handles = nodes_.get_kernel_node(FUSE_ROOT_ID) == FUSE_ROOT_ID;
  if (file != -EPERM && file != -EBADF && (file != -ESTALE || !may_refuse_handles)) co_return file;

  // The daemon lacks CAP_DAC_READ_SEARCH or may not read the root, or the mount refuses handles.
  const Context context{.timeout = std::nullopt};
  const std::vector handles{handle};
  const auto paths =
      co_await resolve_mount_paths(client_, context, nodes_.get_root_object(), handles);
  if (!paths.front()) co_return file;
  const auto open_path = [&threads = threads_, path = "./" + *paths.front()] {
    return openat(threads.open_root(), path.c_str(), O_PATH | O_NOFOLLOW);
  };
  co_return co_await run_unless_blocked(thread, open_path);
}

// Returns -EDEADLK if `function` keeps waiting for a kernel lock: the caller of the held upcall may
// have that lock.
Task<int> PermissionRefresher::run_unless_blocked(SyscallThread& thread,
                                                  SyscallThread::Function function) {
  std::optional<int> result;
  client::Notifier finished(loop_);
  runtime::TaskScope scope;
  scope.spawn(store_result(thread.run(std::move(function)), result, finished));
  for (int poll_count = 0; !result && poll_count < kMaxLockPollCount;) {
    if (co_await finished.wait(loop_.get_monotonic_time() + kLockPollInterval)) break;
    poll_count = thread.is_waiting_for_lock() ? poll_count + 1 : 0;
  }
  co_return result.value_or(-EDEADLK);
}

}  // namespace tetherfs::mount
