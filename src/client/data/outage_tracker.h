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

  // Call if a truncation to zero in an outage follows `start_time` and is not after `end_time`.
  // Both are change times.
  void record_truncation(Timestamp start_time, Timestamp end_time) {
    truncation_start_time_ = start_time;
    truncation_end_time_ = end_time;
  }

  // Returns WriteRequest.max_truncation_time for a page that was read at `read_change_time`.
  [[nodiscard]] std::optional<Timestamp> get_max_truncation_time(Timestamp read_change_time) const {
    const std::optional<Timestamp> change_time = read_change_time < truncation_end_time_
                                                     ? truncation_start_time_
                                                     : get_change_time_before_outage();
    if (!change_time) return std::nullopt;
    return std::max(*change_time, read_change_time);
  }

 private:
  static constexpr std::chrono::seconds kMaxUpdateInterval{3};

  runtime::EventLoop& loop_;
  Timestamp change_time_;
  Timestamp truncation_start_time_;
  Timestamp truncation_end_time_ = Timestamp::min();
  runtime::MonotonicTime update_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::client
