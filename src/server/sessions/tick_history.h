#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <optional>

#include "protocol/session.h"
#include "runtime/timer.h"

namespace tetherfs::server {

// The times of an event loop's latest ticks, which show whether the loop was running or paused.
class TickHistory {
 public:
  static constexpr std::size_t kMaxTickCount = std::chrono::minutes(1) / protocol::kTickInterval;

  // The history starts with the ticks of the protocol::kLapseTimeout before `last_run_time`.
  TickHistory(runtime::EventLoop& loop, std::optional<runtime::MonotonicTime> last_run_time)
      : loop_(loop) {
    if (last_run_time) {
      for (runtime::Duration age{}; age < protocol::kLapseTimeout; age += protocol::kTickInterval)
        times_.push_front(*last_run_time - age);
    }
    schedule_tick();
  }

  // Returns the number of ticks in the last `duration`, and at most kMaxTickCount.
  [[nodiscard]] std::size_t count_ticks(runtime::Duration duration) const {
    return times_.end() - std::ranges::upper_bound(times_, loop_.get_monotonic_time() - duration);
  }

 private:
  void schedule_tick() {
    timer_.start_after(protocol::kTickInterval, [this] {
      if (times_.size() == kMaxTickCount) times_.pop_front();
      times_.push_back(loop_.get_monotonic_time());
      schedule_tick();
    });
  }

  runtime::EventLoop& loop_;
  std::deque<runtime::MonotonicTime> times_;
  runtime::Timer timer_{loop_};
};

}  // namespace tetherfs::server
