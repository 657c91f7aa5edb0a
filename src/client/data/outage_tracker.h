#pragma once

#include <chrono>
#include <optional>

#include "runtime/event_loop.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// Detects a gap in the arrivals of one file's attributes, and keeps the change time from before it.
// The result is valid only while the file is polled.
class OutageTracker {
 public:
  explicit OutageTracker(runtime::EventLoop& loop) : loop_(loop) {}

  // Call whenever attributes arrive. Does not end an outage.
  void record_change_time(Timestamp change_time) {
    if (!get_change_time_before_outage()) restart_tracking(change_time, loop_.get_monotonic_time());
  }

  // Forgets any outage before `query_time`, the start of the query that returned `change_time`.
  void restart_tracking(Timestamp change_time, runtime::MonotonicTime query_time) {
    if (query_time < update_time_) return;
    change_time_ = change_time;
    update_time_ = query_time;
  }

  // Returns nothing unless an outage has begun since restart_tracking.
  [[nodiscard]] std::optional<Timestamp> get_change_time_before_outage() const {
    if (loop_.get_monotonic_time() <= update_time_ + kMaxUpdateInterval) return std::nullopt;
    return change_time_;
  }

 private:
  static constexpr std::chrono::seconds kMaxUpdateInterval{3};

  runtime::EventLoop& loop_;
  Timestamp change_time_;
  runtime::MonotonicTime update_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::client
