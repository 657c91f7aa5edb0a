#include "runtime/net/response_pacer.h"

#include <algorithm>

namespace tetherfs::runtime {
namespace {

using Seconds = std::chrono::duration<double>;

// With fewer sequential calls in flight, their latency limits the rate, and not the servers.
constexpr int kMinBusyConcurrency = 8;
constexpr int kIntervalsPerBusyLatency = 2;
constexpr int kIntervalsPerIdleLatency = 16;
// The kernel's timer slack would add half to a sleep of this length.
constexpr Duration kMinInterval = std::chrono::microseconds(100);

}  // namespace

std::optional<Duration> ResponsePacer::record_response(MonotonicTime now, Duration latency,
                                                       bool is_sequential) {
  ++window_.response_count;
  if (is_sequential && latency > Duration()) {
    window_.latency_sum += latency;
    window_.frequency_sum += 1 / Seconds(latency).count();
  }
  if (now - window_.start_time < kWindowLength) return std::nullopt;
  const Duration interval = choose_interval(now - window_.start_time);
  window_ = {.start_time = now};
  return interval;
}

Duration ResponsePacer::choose_interval(Duration window_length) const {
  // The harmonic mean follows the fastest calls, which a delay harms the most.
  const Seconds mean_latency(static_cast<double>(window_.response_count) /
                             std::max(window_.frequency_sum, 1.0));
  const bool is_busy = window_.latency_sum >= kMinBusyConcurrency * window_length;
  const int interval_count = is_busy ? kIntervalsPerBusyLatency : kIntervalsPerIdleLatency;
  const Duration interval =
      std::min(std::chrono::round<Duration>(mean_latency / interval_count), kMaxInterval);
  const bool saves_wake_ups = interval * window_.response_count >= window_length;
  return saves_wake_ups && interval >= kMinInterval ? interval : Duration();
}

}  // namespace tetherfs::runtime
