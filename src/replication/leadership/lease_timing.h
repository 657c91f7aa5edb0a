// The durations that make leases safe while monotonic clocks differ in rate by at most 10%. All
// servers of a cluster must agree on them.
#pragma once

#include <chrono>

#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Both count from the send time of a round that a majority has acknowledged, on the leader's clock.

// No later leader starts a change for this long.
inline constexpr runtime::Duration kMaxLeaseDuration = std::chrono::milliseconds(400);
// No later leader answers anything for this long, so the leader reads without another round.
inline constexpr runtime::Duration kReadLeaseDuration = std::chrono::milliseconds(100);

// Returns how long to wait on one clock so that `duration` has passed on every other.
[[nodiscard]] constexpr runtime::Duration add_drift_margin(runtime::Duration duration) {
  return duration + duration / 9;
}

// Returns a time that has passed on every clock once `duration` has passed on one.
[[nodiscard]] constexpr runtime::Duration subtract_drift_margin(runtime::Duration duration) {
  return duration * 9 / 10;
}

}  // namespace tetherfs::replication
