#pragma once

#include <algorithm>
#include <optional>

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

  [[nodiscard]] Timestamp get_wall_time() const {
    return corrected_epoch_ ? *corrected_epoch_ + get_uptime() : loop_.get_wall_time();
  }

  // Only this makes the clock go back: it forgets times that are now too far ahead. After a
  // nonzero `correction` it follows the monotonic clock, because the wall clock is likely to jump
  // again, and the next correction needs reachable peers.
  void set_correction(runtime::Duration correction) {
    corrected_epoch_.reset();
    if (correction != runtime::Duration::zero()) {
      corrected_epoch_ = loop_.get_wall_time() + correction - get_uptime();
    }
    if (latest_ > get_wall_time() + max_skew_) latest_ = get_wall_time();
  }

  // Records the latest of the other servers' clocks. It has no effect on get_time.
  void set_latest_peer_time(Timestamp time) { peer_epoch_ = time - get_uptime(); }
  [[nodiscard]] Timestamp get_latest_peer_time() const { return peer_epoch_ + get_uptime(); }

 private:
  [[nodiscard]] runtime::Duration get_uptime() const {
    return loop_.get_monotonic_time().time_since_epoch();
  }

  runtime::EventLoop& loop_;
  runtime::Duration max_skew_;
  std::optional<Timestamp> corrected_epoch_;  // The corrected time at monotonic time zero.
  Timestamp peer_epoch_;
  Timestamp latest_;
};

}  // namespace tetherfs::metadata
