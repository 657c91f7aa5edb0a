#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>

namespace tetherfs::mount {

// Returns false if /proc belongs to another PID namespace, so that it has other thread ids.
[[nodiscard]] bool has_own_proc_file_system();

// Detects that a thread has left the non-sleeping section of kernel code in which it may have been
// preempted when this object was constructed. Reads /proc, and never blocks.
class ThreadProgress {
 public:
  // `min_cpu_time` is the CPU time that counts as progress.
  explicit ThreadProgress(pid_t thread,
                          std::chrono::nanoseconds min_cpu_time = std::chrono::nanoseconds(1));

  // True once the thread has used more CPU time, or has been seen asleep, stopped or exited. Also
  // true for a thread that /proc does not show.
  [[nodiscard]] bool has_progressed() const;

 private:
  pid_t thread_;
  std::uint64_t min_cpu_time_;
  std::optional<std::uint64_t> initial_cpu_time_;  // Empty unless the thread was runnable.
};

}  // namespace tetherfs::mount
