#pragma once

#include <chrono>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Keeps a condition that recurs with each retry from filling the log.
class LogThrottle {
 public:
  // Returns true at most once per kMinInterval.
  [[nodiscard]] bool try_acquire(MonotonicTime now) {
    if (now < next_time_) return false;
    next_time_ = now + kMinInterval;
    return true;
  }

 private:
  static constexpr Duration kMinInterval = std::chrono::seconds(10);

  MonotonicTime next_time_ = MonotonicTime::min();
};

}  // namespace tetherfs::runtime
