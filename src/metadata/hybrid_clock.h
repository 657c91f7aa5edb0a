#pragma once

#include <algorithm>

#include "base/planted_bug.h"
#include "runtime/event_loop.h"

namespace tetherfs::metadata {

// A wall clock that never repeats or goes back, and that moves past the timestamps it observes, so
// that an effect is never stamped earlier than its cause.
class HybridClock {
 public:
  HybridClock(runtime::EventLoop& loop, runtime::Duration max_skew)
      : loop_(loop), max_skew_(max_skew) {}

  [[nodiscard]] Timestamp get_time() {
    latest_ = std::max(get_wall_time(), latest_ + runtime::Duration(1));
    return latest_;
  }

  // Ignores a `time` more than the maximum skew ahead, so that one wrong clock does not spread.
  void observe(Timestamp time) {
    if (is_planted(PlantedBug::kObservedTimeIgnored)) return;
    if (time > latest_ && time <= get_wall_time() + max_skew_) latest_ = time;
  }

  [[nodiscard]] Timestamp get_wall_time() const { return loop_.get_wall_time() + correction_; }

  // Only this makes the clock go back: it forgets times that are now too far ahead.
  void set_correction(runtime::Duration correction) {
    correction_ = correction;
    if (latest_ > get_wall_time() + max_skew_) latest_ = get_wall_time();
  }

 private:
  runtime::EventLoop& loop_;
  runtime::Duration max_skew_;
  runtime::Duration correction_{};
  Timestamp latest_;
};

}  // namespace tetherfs::metadata
