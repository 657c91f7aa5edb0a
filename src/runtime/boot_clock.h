#pragma once

#include <chrono>
#include <ctime>

namespace tetherfs::runtime {

// CLOCK_BOOTTIME. Unlike std::chrono::steady_clock it runs while the machine is suspended, so a
// lease expires meanwhile. The names are those of the standard's Clock requirements.
// NOLINTBEGIN(readability-identifier-naming)
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};
// NOLINTEND(readability-identifier-naming)

}  // namespace tetherfs::runtime
