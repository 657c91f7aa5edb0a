#pragma once

#include <algorithm>
#include <chrono>

#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Decides when a leader has waited so long for its fastest majority that it also asks the spare
// members. It has no timer: a busy shard consults it often, and an idle one has the next tick.
class HedgePolicy {
 public:
  // Call with the duration of each proposal and read round.
  void record_latency(runtime::Duration latency) {
    // One outlier must not delay the reaction to the next.
    mean_latency_ += (std::min(latency, get_delay()) - mean_latency_) / kSampleCount;
  }

  // `start_time` is that of the oldest pending operation. Returns true at most once per delay.
  [[nodiscard]] bool take_hedge(runtime::MonotonicTime start_time, runtime::MonotonicTime now) {
    if (now < std::max(start_time, last_hedge_time_) + get_delay()) return false;
    last_hedge_time_ = now;
    return true;
  }

 private:
  static constexpr int kSampleCount = 16;
  static constexpr runtime::Duration kMinDelay = std::chrono::milliseconds(1);

  [[nodiscard]] runtime::Duration get_delay() const { return kMinDelay + mean_latency_ * 3 / 2; }

  runtime::Duration mean_latency_{};
  runtime::MonotonicTime last_hedge_time_;
};

}  // namespace tetherfs::replication
