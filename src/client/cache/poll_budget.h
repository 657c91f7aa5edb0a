#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tetherfs::client {

// A token bucket that limits one kind of poll over all partitions of a client.
class PollBudget {
 public:
  // The bucket starts with `capacity` tokens, and gains one per `interval`.
  PollBudget(int capacity, runtime::Duration interval)
      : burst_duration_(interval * (capacity - 1)), interval_(interval) {}

  [[nodiscard]] bool try_acquire_token(runtime::MonotonicTime now) {
    if (full_time_ > now + burst_duration_) return false;
    full_time_ = std::max(full_time_, now) + interval_;
    return true;
  }

  // Requires an earlier try_acquire_token that has succeeded.
  void return_token() { full_time_ -= interval_; }

 private:
  runtime::Duration burst_duration_;
  runtime::Duration interval_;
  runtime::MonotonicTime full_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::client
