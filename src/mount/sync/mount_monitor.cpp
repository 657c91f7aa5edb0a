#include "mount/sync/mount_monitor.h"

#include <fcntl.h>
#include <poll.h>

#include <utility>

#include "mount/threads/mount_table.h"

namespace tetherfs::mount {

MountMonitor::MountMonitor(SyscallThreadPool& threads)
    : threads_(threads), mount_table_(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)) {}

Task<bool> MountMonitor::is_in_own_namespace() {
  pollfd change{.fd = mount_table_.get(), .events = POLLPRI};
  if (poll(&change, 1, /*timeout=*/0) != 0) is_in_own_namespace_.reset();
  if (!is_in_own_namespace_) {
    const auto query = [device = threads_.get_mount_device().value_or(0)] {
      return static_cast<int>(list_mountpoints(device).size());
    };
    is_in_own_namespace_ = co_await run_query(query);
  }
  co_return is_in_own_namespace_.value();
}

Task<bool> MountMonitor::is_in_any_namespace() {
  if (co_await is_in_own_namespace()) co_return true;
  const auto query = [device = threads_.get_mount_device().value_or(0)] {
    return static_cast<int>(list_mounts_of_all_namespaces(device).size());
  };
  co_return co_await run_query(query);
}

Task<bool> MountMonitor::run_query(SyscallThread::Function query) {
  const SyscallThreadPool::Handle thread = co_await threads_.acquire();
  if (!thread) co_return false;
  const int mount_count = co_await thread->run(std::move(query));
  co_return mount_count > 0;
}

}  // namespace tetherfs::mount
