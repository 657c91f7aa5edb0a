#pragma once

#include <chrono>

#include <absl/functional/function_ref.h>
#include <asio/io_context.hpp>

#include "runtime/asio_event_loop.h"

namespace tetherfs::runtime {

// Runs `loop` on the calling thread until `is_done` returns true. Returns false after a minute.
[[nodiscard]] inline bool run_until(AsioEventLoop& loop, absl::FunctionRef<bool()> is_done) {
  const MonotonicTime deadline = loop.get_monotonic_time() + std::chrono::minutes(1);
  while (!is_done()) {
    if (loop.get_monotonic_time() > deadline) return false;
    loop.get_io_context().run_one_for(std::chrono::milliseconds(10));
  }
  return true;
}

inline void run_for(AsioEventLoop& loop, Duration duration) {
  loop.get_io_context().run_for(duration);
}

}  // namespace tetherfs::runtime
