#include "mount/data/inode_calls.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <optional>
#include <string>

#include <fmt/core.h>

#include "mount/threads/thread_progress.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::microseconds kPollInterval{100};
constexpr std::chrono::milliseconds kRefreshTimeout{100};
// The owner of a lock needs a second thread for its other calls.
constexpr std::size_t kMaxLockCount = SyscallThreadPool::kMaxThreadCount / 2;

class HeldInodeLock final : public vfs::InodeLock {
 public:
  explicit HeldInodeLock(runtime::Promise<bool> released) : released_(std::move(released)) {}
  HeldInodeLock(const HeldInodeLock&) = delete;
  HeldInodeLock& operator=(const HeldInodeLock&) = delete;
  ~HeldInodeLock() override { released_.set_value(true); }

 private:
  runtime::Promise<bool> released_;
};

// Returns 0 if the inode has at most `max_size`, EAGAIN if it has more, or another errno value.
// Sends no upcall.
int check_inode_size(int directory, const char* path, std::uint64_t max_size) {
  struct statx status{};
  if (statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) {
    return errno;
  }
  return status.stx_size <= max_size ? 0 : EAGAIN;
}

}  // namespace

// The system call that a thread makes on a descriptor. A descriptor that was opened by its path or
// through a caller may be of another file or of an alias, which only the call's upcall reveals.
class InodeCalls::Call {
 public:
  Call(InodeCalls& owner, const SyscallThread& thread, fuse_ino_t node_id)
      : node(node_id), node_reached(owner.loop_), owner_(owner), thread_(thread.get_id()) {
    owner_.calls_[thread_] = this;
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() { owner_.calls_.erase(thread_); }

  const fuse_ino_t node;
  bool opens_node = false;
  bool has_reached_node = false;
  runtime::Notifier node_reached;
  std::optional<LockRequest> lock_request;

 private:
  InodeCalls& owner_;
  const pid_t thread_;
};

// The permission check of open(2) sends a GETATTR.
Task<int> InodeCalls::call_with_descriptor(fuse_ino_t node, FileFunction function,
                                           const SyscallThread** used_thread) {
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return -1;
  if (used_thread != nullptr) *used_thread = thread.get();
  const int inode = co_await refresher_.open_node(*thread, node);
  if (inode < 0) co_return -1;
  Call call(*this, *thread, node);
  call.opens_node = true;
  const auto open_and_call = [inode, function = std::move(function)] {
    const std::string path = fmt::format("/proc/thread-self/fd/{}", inode);
    const int file = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    return file >= 0 ? function(file) : -1;
  };
  const int result = co_await thread->run(open_and_call);
  co_await thread->close_descriptors();
  co_return call.has_reached_node ? result : -1;
}

Task<Result<void>> InodeCalls::lower_size(fuse_ino_t node, std::uint64_t size, pid_t caller,
                                          runtime::Callback on_finished) {
  const runtime::Promise<Result<void>> result(loop_);
  scope_.spawn(run_refreshes(node, size, caller, result, std::move(on_finished)));
  co_return co_await result.get_future();
}

Task<std::unique_ptr<vfs::InodeLock>> InodeCalls::lock_inode(fuse_ino_t node, pid_t caller) {
  while (lock_count_ >= kMaxLockCount) co_await lock_finished_.wait();
  const LockRequest request{runtime::Promise<bool>(loop_), runtime::Promise<bool>(loop_)};
  auto lock = std::make_unique<HeldInodeLock>(request.released);
  scope_.spawn(run_lock(node, caller, request));
  if (!co_await request.locked.get_future()) co_return nullptr;
  co_return lock;
}

bool InodeCalls::is_opening(fuse_ino_t node, pid_t thread) const {
  const auto entry = calls_.find(thread);
  return entry != calls_.end() && entry->second->node == node && entry->second->opens_node;
}

bool InodeCalls::is_refreshing_size(fuse_ino_t node) const {
  return std::ranges::any_of(calls_, [node](const auto& entry) {
    const Call& call = *entry.second;
    return call.node == node && !call.opens_node && !call.lock_request;
  });
}

void InodeCalls::record_own_get_attributes(fuse_ino_t node, pid_t thread) {
  const auto entry = calls_.find(thread);
  if (entry == calls_.end() || entry->second->node != node || entry->second->lock_request) return;
  entry->second->has_reached_node = true;
  entry->second->node_reached.notify_all();
}

Task<void> InodeCalls::hold_own_set_attributes(fuse_ino_t node, pid_t thread) {
  const auto entry = calls_.find(thread);
  if (entry == calls_.end()) co_return;
  Call& call = *entry->second;
  if (call.node != node || !call.lock_request || call.has_reached_node) co_return;
  call.has_reached_node = true;
  const LockRequest request = *call.lock_request;
  request.locked.set_value(true);
  co_await request.released.get_future();
}

Task<int> InodeCalls::open_inode(SyscallThread& thread, fuse_ino_t node, Route route,
                                 pid_t caller) {
  if (route == Route::kMount) return refresher_.open_node(thread, node);
  return thread.run([caller, inode = refresher_.get_identity(node)] {
    return has_own_proc_file_system() ? open_through_thread(caller, inode) : -ENOENT;
  });
}

Task<void> InodeCalls::run_refreshes(fuse_ino_t node, std::uint64_t size, pid_t caller,
                                     runtime::Promise<Result<void>> result,
                                     runtime::Callback on_finished) {
  for (const Route route : {Route::kMount, Route::kCaller}) {
    const SyscallThreadPool::Handle thread = co_await threads_.acquire();
    if (!thread) break;
    const int file = co_await open_inode(*thread, node, route, caller);
    if (file < 0) continue;
    if (co_await refresh_size(*thread, file, node, size, result)) break;
  }
  result.set_value(Error::kStale);
  on_finished();
}

Task<bool> InodeCalls::refresh_size(SyscallThread& thread, int file, fuse_ino_t node,
                                    std::uint64_t size, runtime::Promise<Result<void>> result) {
  Call call(*this, thread, node);
  runtime::TaskScope watcher;
  watcher.spawn(
      watch_size(call, thread.get_proc_directory() / "fd" / std::to_string(file), size, result));
  const auto call_statx = [file, size] {
    struct statx status{};
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) {
      return errno;
    }
    return check_inode_size(file, "", size);
  };
  const int error = co_await thread.run(call_statx);
  if (!call.has_reached_node || (error != 0 && error != EAGAIN)) co_return false;
  result.set_value(error == 0 ? Result<void>() : Error::kWouldBlock);
  co_return true;
}

// Once it has set the size, the statx may wait for the page of a held READ, so another thread reads
// the size. A writer may raise it again before that read, so the wait has a timeout.
Task<void> InodeCalls::watch_size(Call& call, fs::path path, std::uint64_t size,
                                  runtime::Promise<Result<void>> result) {
  while (!call.has_reached_node) co_await call.node_reached.wait();
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kRefreshTimeout;
  const auto check_size = [path, size] { return check_inode_size(AT_FDCWD, path.c_str(), size); };
  while (loop_.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(loop_, kPollInterval);
    if (co_await workers_.start(check_size) == 0) co_return result.set_value({});
  }
  result.set_value(Error::kWouldBlock);
}

Task<void> InodeCalls::run_lock(fuse_ino_t node, pid_t caller, LockRequest request) {
  ++lock_count_;
  for (const Route route : {Route::kMount, Route::kCaller}) {
    const SyscallThreadPool::Handle thread = co_await threads_.acquire();
    if (!thread) break;
    const int file = co_await open_inode(*thread, node, route, caller);
    if (file < 0) continue;
    Call call(*this, *thread, node);
    call.lock_request = request;
    const auto call_chown = [file] { return fchownat(file, "", -1, -1, AT_EMPTY_PATH); };
    co_await thread->run(call_chown);
    if (call.has_reached_node) break;
  }
  request.locked.set_value(false);
  --lock_count_;
  lock_finished_.notify_all();
}

}  // namespace tetherfs::mount
