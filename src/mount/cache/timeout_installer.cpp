#include "mount/cache/timeout_installer.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <system_error>
#include <utility>

#include "runtime/file_descriptor.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

using runtime::FileDescriptor;

constexpr std::size_t kMaxPendingCount = 256;
// The daemon sees an unmount only once the copy of the mount is closed.
constexpr std::chrono::milliseconds kMaxIdleTime{50};
constexpr std::chrono::seconds kRetryInterval{1};

// Opens the root through a copy of the mount, which does not make umount(2) fail.
int open_mount_copy(const SyscallThreadPool& threads) {
  return open_tree(FileDescriptor(threads.open_root()).get(), "",
                   OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH);
}

int stat_directories(int root, const std::vector<std::string>& paths) {
  struct stat status{};
  for (const std::string& path : paths) {
    fstatat(root, path.c_str(), &status, AT_SYMLINK_NOFOLLOW);
  }
  return 0;
}

}  // namespace

TimeoutInstaller::TimeoutInstaller(runtime::EventLoop& loop, SyscallThreadPool& threads,
                                   DentryTable& dentries)
    : loop_(loop), threads_(threads), dentries_(dentries), thread_(threads.try_acquire()) {
  const sched_param priority{.sched_priority = sched_get_priority_min(SCHED_FIFO)};
  if (sched_setscheduler(get_thread(), SCHED_FIFO, &priority) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_setscheduler");
  }
  task_.spawn(serve_requests());
}

void TimeoutInstaller::request_timeout(fuse_ino_t directory) {
  if (pending_nodes_.size() == kMaxPendingCount || !pending_nodes_.insert(directory).second) {
    return;
  }
  requests_.push_back(directory);
  request_added_.notify_all();
}

Task<void> TimeoutInstaller::serve_requests() {
  while (true) {
    while (requests_.empty()) co_await request_added_.wait();
    const int root =
        co_await thread_->run([&threads = threads_] { return open_mount_copy(threads); });
    if (root < 0) co_await runtime::sleep_for(loop_, kRetryInterval);
    while (!requests_.empty()) {
      const std::vector<fuse_ino_t> batch = std::exchange(requests_, {});
      std::vector<std::string> paths;
      paths.reserve(batch.size());
      for (const fuse_ino_t node : batch) paths.push_back('.' + dentries_.get_path(node));
      SyscallThread::Function stat_batch = [root, paths] { return stat_directories(root, paths); };
      if (root >= 0) co_await thread_->run(std::move(stat_batch));
      for (const fuse_ino_t node : batch) pending_nodes_.erase(node);
      if (root >= 0 && requests_.empty()) {
        co_await request_added_.wait(loop_.get_monotonic_time() + kMaxIdleTime);
      }
    }
    co_await thread_->close_descriptors();
  }
}

}  // namespace tetherfs::mount
