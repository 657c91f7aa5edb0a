#pragma once

#include <chrono>

#include <absl/functional/function_ref.h>

#include "runtime/epoll_event_loop.h"

namespace tetherfs::runtime {

// Runs `loop` on the calling thread until `is_done` returns true. Returns false after a minute.
[[nodiscard]] inline bool run_until(EpollEventLoop& loop, absl::FunctionRef<bool()> is_done) {
  const MonotonicTime deadline = loop.get_monotonic_time() + std::chrono::minutes(1);
  while (!is_done()) {
    if (loop.get_monotonic_time() > deadline) return false;
    loop.run_iteration(loop.get_monotonic_time() + std::chrono::milliseconds(10));
  }
  return true;
}

inline void run_for(EpollEventLoop& loop, Duration duration) {
  const MonotonicTime deadline = loop.get_monotonic_time() + duration;
  while (loop.get_monotonic_time() < deadline) loop.run_iteration(deadline);
}

}  // namespace tetherfs::runtime
