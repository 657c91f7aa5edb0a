#pragma once

#include <cstdint>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Returns how much of the current `period` has passed on the wall clock, so that a schedule
// continues after a restart without stored state. Each `schedule_id` has its own period boundaries.
[[nodiscard]] inline Duration get_period_phase(const EventLoop& loop, Duration period,
                                               std::uint64_t schedule_id) {
  constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;  // 2^64 / the golden ratio.
  const auto time = static_cast<std::uint64_t>(loop.get_wall_time().time_since_epoch().count());
  const auto length = static_cast<std::uint64_t>(period.count());
  return Duration((time % length + schedule_id * kHashMultiplier % length) % length);
}

}  // namespace tetherfs::runtime
