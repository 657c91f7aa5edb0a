#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <mutex>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Paces background work to a number of bytes per second, which is at least 1. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(std::size_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Returns how long `byte_count` bytes must wait for their turn.
  [[nodiscard]] Duration reserve_bandwidth(MonotonicTime now, std::size_t byte_count) {
    const std::scoped_lock lock(mutex_);
    const MonotonicTime start_time = std::max(now, next_start_time_);
    next_start_time_ = start_time + Duration(byte_count * std::nano::den / bytes_per_second_);
    return start_time - now;
  }

 private:
  const std::size_t bytes_per_second_;
  std::mutex mutex_;
  MonotonicTime next_start_time_ = MonotonicTime::min();
};

}  // namespace tetherfs::runtime
