#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "mount/threads/syscall_thread.h"

namespace tetherfs::mount {

// Returns false if /proc belongs to another PID namespace, so that it has other thread ids.
[[nodiscard]] bool has_own_proc_file_system();

// Detects that a thread has left the non-sleeping section of kernel code in which it may have been
// preempted before the first call of has_progressed.
//
// Never use it on the event loop. A read of /proc/TID/status holds the thread's address space. If
// the process exits meanwhile, the reader unmaps its files and waits for their WRITE upcalls.
class ThreadProgress {
 public:
  explicit ThreadProgress(pid_t thread) : thread_(thread) {}

  // True once the thread has used far more CPU time than that takes, or while it is asleep,
  // stopped or exited. Also true for a thread that /proc does not show.
  [[nodiscard]] bool has_progressed();

 private:
  pid_t thread_;
  std::optional<std::uint64_t> initial_cpu_time_;  // Empty until the thread is seen runnable.
};

// Awaits ThreadProgress::has_progressed on one of `threads`.
Task<void> wait_for_progress(SyscallThreadPool& threads, pid_t thread);

}  // namespace tetherfs::mount
