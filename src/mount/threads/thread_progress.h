#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "mount/cache/system_call.h"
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
  // Returns whether the latest has_progressed was true for another reason than the CPU time.
  [[nodiscard]] bool has_slept() const { return has_slept_; }
  [[nodiscard]] pid_t get_thread() const { return thread_; }

 private:
  pid_t thread_;
  std::optional<std::uint64_t> initial_cpu_time_;  // Empty until the thread is seen runnable.
  bool has_slept_ = false;
};

// Returns the system call in which `thread` waits for the reply to an upcall, if /proc shows it.
Task<SystemCall> wait_for_system_call(runtime::EventLoop& loop, pid_t thread);

// Awaits ThreadProgress::has_progressed on one of `threads`.
Task<void> wait_for_progress(SyscallThreadPool& threads, pid_t thread);

}  // namespace tetherfs::mount
