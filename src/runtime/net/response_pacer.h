#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Chooses the interval at which a client's loop polls for responses, instead of being woken by
// each. That delays a call by half an interval on average. See journal/request-path.md.
class ResponsePacer {
 public:
  static constexpr Duration kWindowLength = std::chrono::milliseconds(20);
  static constexpr Duration kMaxInterval = std::chrono::microseconds(300);

  // The parameters are those of EventLoop::record_response. At the end of a window, returns the
  // interval for the next one, or 0 if the loop should not be paced.
  [[nodiscard]] std::optional<Duration> record_response(MonotonicTime now, Duration latency,
                                                        bool is_sequential);

 private:
  struct Window {
    MonotonicTime start_time;
    std::int64_t response_count = 0;
    // Sums over the sequential calls: their latencies, and the reciprocals of those in seconds.
    Duration latency_sum{};
    double frequency_sum = 0;
  };

  [[nodiscard]] Duration choose_interval(Duration window_length) const;

  Window window_;
};

}  // namespace tetherfs::runtime
