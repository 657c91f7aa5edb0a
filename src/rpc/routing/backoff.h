#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tetherfs::rpc {

// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(runtime::Duration min_delay, runtime::Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  // Returns between half of the current delay and all of it, and doubles the current delay.
  [[nodiscard]] runtime::Duration draw_delay(runtime::EventLoop& loop) {
    const runtime::Duration half = delay_ / 2;
    delay_ = std::min(delay_ * 2, max_delay_);
    return half + runtime::Duration(loop.generate_random() % (half.count() + 1));
  }

  void reset() { delay_ = min_delay_; }

 private:
  runtime::Duration min_delay_;
  runtime::Duration max_delay_;
  runtime::Duration delay_;
};

}  // namespace tetherfs::rpc
