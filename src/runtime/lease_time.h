#pragma once

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// A time on both clocks. A lease ends as soon as either says so.
struct LeaseTime {
  MonotonicTime monotonic{};
  Timestamp wall{};

  [[nodiscard]] static LeaseTime read_clocks(const EventLoop& loop) {
    return {loop.get_monotonic_time(), loop.get_wall_time()};
  }
  [[nodiscard]] bool is_before(const LeaseTime& other) const {
    return monotonic < other.monotonic && wall < other.wall;
  }
  [[nodiscard]] LeaseTime operator+(Duration duration) const {
    return {monotonic + duration, wall + duration};
  }
};

}  // namespace tetherfs::runtime
