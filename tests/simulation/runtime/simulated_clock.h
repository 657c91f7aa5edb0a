#pragma once

#include <chrono>
#include <cmath>

#include "simulation/runtime/scheduler.h"

namespace tetherfs::simulation {

// The clocks of one process.
class SimulatedClock {
 public:
  static constexpr Timestamp kWallEpoch{std::chrono::seconds(1'800'000'000)};

  // The clocks run at `rate` times the speed of virtual time.
  SimulatedClock(const Scheduler& scheduler, double rate) : scheduler_(scheduler), rate_(rate) {}

  [[nodiscard]] runtime::MonotonicTime get_monotonic_time() const {
    return kMonotonicEpoch + get_elapsed_time();
  }

  [[nodiscard]] Timestamp get_wall_time() const {
    return kWallEpoch + wall_offset_ + get_elapsed_time();
  }

  // Makes the wall clock jump. The monotonic clock is unaffected.
  void set_wall_offset(Duration offset) { wall_offset_ = offset; }

  // Returns the virtual time at which the monotonic clock reaches `time`.
  [[nodiscard]] Duration to_virtual_time(runtime::MonotonicTime time) const {
    return scale_duration(time - kMonotonicEpoch, 1 / rate_);
  }

 private:
  static constexpr runtime::MonotonicTime kMonotonicEpoch{std::chrono::hours(24)};

  static Duration scale_duration(Duration duration, double factor) {
    if (factor == 1) return duration;
    return Duration(std::llround(static_cast<double>(duration.count()) * factor));
  }

  [[nodiscard]] Duration get_elapsed_time() const {
    return scale_duration(scheduler_.get_time(), rate_);
  }

  const Scheduler& scheduler_;
  double rate_;
  Duration wall_offset_{};
};

}  // namespace tetherfs::simulation
