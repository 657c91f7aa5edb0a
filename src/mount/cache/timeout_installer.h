#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "client/notifier.h"
#include "mount/threads/syscall_thread.h"
#include "mount/tree/dentry_table.h"

namespace tetherfs::mount {

// Calls stat(2) on directories from a real-time thread. Only its replies get attribute timeouts: a
// timeout starts when the caller next runs, and a killed daemon cannot cancel one that starts late.
class TimeoutInstaller {
 public:
  // Throws std::system_error without real-time scheduling.
  TimeoutInstaller(runtime::EventLoop& loop, SyscallThreadPool& threads, DentryTable& dentries);

  [[nodiscard]] pid_t get_thread() const { return thread_->get_id(); }
  // Ignores the request if too many are pending.
  void request_timeout(fuse_ino_t directory);

 private:
  Task<void> serve_requests();

  runtime::EventLoop& loop_;
  SyscallThreadPool& threads_;
  DentryTable& dentries_;
  SyscallThreadPool::Handle thread_;
  std::vector<fuse_ino_t> requests_;
  absl::flat_hash_set<fuse_ino_t> pending_nodes_;  // Includes the requests in progress.
  client::Notifier request_added_{loop_};
  runtime::TaskScope task_;
};

}  // namespace tetherfs::mount
