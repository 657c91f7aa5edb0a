#pragma once

#include "mount/threads/syscall_thread.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

// Tells whether the daemon's file system is still mounted. It takes no reference to a mount, which
// would make umount(2) fail, and reads no mount table on the event loop, because that waits for the
// mount calls of the whole host.
class MountMonitor {
 public:
  // `threads` must outlive it.
  explicit MountMonitor(SyscallThreadPool& threads);

  // Costs one poll(2) unless the mount table has changed.
  Task<bool> is_in_own_namespace();
  Task<bool> is_in_any_namespace();

 private:
  // Returns false if the pool has stopped.
  Task<bool> run_query(SyscallThread::Function query);

  SyscallThreadPool& threads_;
  const runtime::FileDescriptor mount_table_;
  std::optional<bool> is_in_own_namespace_;
};

}  // namespace tetherfs::mount
