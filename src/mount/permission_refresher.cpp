#include "mount/permission_refresher.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <memory>
#include <utility>

#include <spdlog/spdlog.h>

#include "mount/kernel_types.h"
#include "mount/thread_progress.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kMaxWriteDelay{20};
constexpr std::chrono::milliseconds kLockPollInterval{10};
constexpr std::chrono::milliseconds kProgressPollInterval{1};
constexpr int kMaxLockPollCount = 20;

// Returns an O_PATH descriptor or a negative errno value.
int open_by_node_id(int root, fuse_ino_t node, std::uint32_t generation) {
  constexpr int kFuseHandleType = 0x81;
  const std::array words{static_cast<std::uint32_t>(node >> 32), static_cast<std::uint32_t>(node),
                         generation};
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + sizeof words> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof words;
  handle->handle_type = kFuseHandleType;
  std::memcpy(&storage[sizeof(file_handle)], words.data(), sizeof words);
  const int file = open_by_handle_at(openat(root, ".", O_RDONLY), handle, O_PATH);
  return file >= 0 ? file : -errno;
}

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
  return true;
}

Task<void> PermissionRefresher::wait_for_refresh(pid_t thread, fuse_ino_t node,
                                                 struct stat attributes) {
  // A refresh that starts later installs permissions that are at least as new as `attributes`.
  const std::uint64_t earlier_refresh_count = refresh_count_;
  if (Inode& inode = inodes_.at(node); inode.mutating_thread == thread) inode = {inode.permissions};
  co_await wait_for_mutation(node);
  while (!record_reply(thread, node, attributes)) {
    if (!is_refreshing(node)) scope_.spawn(refresh_inode(node));
    if (!is_refreshing(node)) co_return;
    const std::uint64_t refresh = refreshes_.at(node);
    while (is_refreshing(node) && refreshes_.at(node) == refresh) co_await refresh_finished_.wait();
    if (refresh > earlier_refresh_count) co_return;
  }
}

void PermissionRefresher::record_mutation_reply(pid_t thread, fuse_ino_t node,
                                                const struct stat& attributes) {
  Inode& inode = get_inode(node, attributes);
  const Permissions permissions = get_permissions(attributes);
  inode = {permissions, thread, inode.permissions != permissions};
  if (is_refreshing(node)) inode.permissions.reset();
}

void PermissionRefresher::record_unordered_reply(fuse_ino_t node, const struct stat& attributes) {
  Inode& inode = get_inode(node, attributes);
  if (inode.permissions != get_permissions(attributes)) inode.permissions.reset();
}

Task<void> PermissionRefresher::delay_write() {
  co_await refresh_finished_.wait(loop_.get_monotonic_time() + kMaxWriteDelay);
}

PermissionRefresher::Permissions PermissionRefresher::get_permissions(
    const struct stat& attributes) {
  return {attributes.st_mode, attributes.st_uid, attributes.st_gid};
}

PermissionRefresher::Inode& PermissionRefresher::get_inode(fuse_ino_t node,
                                                           const struct stat& attributes) {
  return inodes_.try_emplace(node, Inode{get_permissions(attributes)}).first->second;
}

Task<void> PermissionRefresher::wait_for_mutation(fuse_ino_t node) {
  const pid_t thread = inodes_.at(node).mutating_thread;
  if (thread == 0) co_return;
  const ThreadProgress progress(thread);
  while (!progress.has_progressed()) co_await runtime::sleep_for(loop_, kProgressPollInterval);
  const auto inode = inodes_.find(node);
  if (inode != inodes_.end() && inode->second.mutating_thread == thread) {
    inode->second = {inode->second.permissions};
  }
}

Task<void> PermissionRefresher::refresh_inode(fuse_ino_t node) {
  refreshes_[node] = ++refresh_count_;
  inodes_.at(node).permissions.reset();
  co_await wait_for_mutation(node);
  const std::optional<Permissions> installed = co_await install_current_permissions(node);
  // The reply to a later mutation may be installed before or after.
  const auto inode = inodes_.find(node);
  if (inode != inodes_.end() && inode->second.mutating_thread == 0) {
    inode->second = {installed};
  }
  refreshes_.erase(node);
  refresh_finished_.notify_all();
}

Task<std::optional<PermissionRefresher::Permissions>>
PermissionRefresher::install_current_permissions(fuse_ino_t node) {
  SyscallThreadPool::Handle thread = threads_.try_acquire();
  for (int poll_count = 0; !thread && poll_count < kMaxLockPollCount; ++poll_count) {
    co_await runtime::sleep_for(loop_, kLockPollInterval);
    thread = threads_.try_acquire();
  }
  int file = -EAGAIN;
  if (thread) file = co_await open_node(*thread, node);
  if (file < 0 && file != -ESTALE && failure_log_.try_acquire(loop_.get_monotonic_time())) {
    spdlog::warn("cannot open node {} (errno {}), so the kernel may use its previous permissions",
                 node, -file);
  }
  if (file < 0) co_return std::nullopt;
  const auto status = std::make_shared<struct statx>();
  const auto refresh = [file, status] { return refresh_status(file, *status); };
  int error = 0;
  // The kernel discards all replies during a truncation, which may wait for servers.
  while ((error = co_await thread->run(refresh)) == EAGAIN) {
    co_await runtime::sleep_for(loop_, kProgressPollInterval);
  }
  // A path may have led to another object.
  if (error != 0 || ObjectId{status->stx_ino} != nodes_.get_object(node)) co_return std::nullopt;
  co_return Permissions{status->stx_mode, status->stx_uid, status->stx_gid};
}

Task<int> PermissionRefresher::open_node(SyscallThread& thread, fuse_ino_t node) {
  const Handle handle = client_.get_handle(nodes_.get_object(node));
  const std::uint32_t generation = to_entry({.id = handle.id}, handle.file_system).generation;
  const auto open_handle = [&threads = threads_, node, generation] {
    const int root = threads.open_root();
    return node == FUSE_ROOT_ID ? root : open_by_node_id(root, node, generation);
  };
  const int file = co_await run_unless_blocked(thread, open_handle);
  if (file != -EPERM && file != -EBADF) co_return file;

  // The daemon lacks CAP_DAC_READ_SEARCH, or may not read the root.
  const Context context{.timeout = std::nullopt};
  const std::vector handles{handle};
  const auto paths = co_await client_.resolve_paths(context, handles);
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
