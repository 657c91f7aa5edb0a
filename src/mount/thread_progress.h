#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace tetherfs::mount {

// Detects that a thread has left the non-sleeping section of kernel code in which it may have been
// preempted when this object was constructed. Reads /proc, and never blocks.
class ThreadProgress {
 public:
  explicit ThreadProgress(pid_t thread);

  // True once the thread has used more CPU time, or has been seen asleep, stopped or exited. Also
  // true for a thread that /proc does not show.
  [[nodiscard]] bool has_progressed() const;

 private:
  pid_t thread_;
  std::optional<std::uint64_t> initial_cpu_time_;  // Empty unless the thread was runnable.
};

}  // namespace tetherfs::mount
