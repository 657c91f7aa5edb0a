#include "runtime/net/response_pacer.h"

#include <vector>

#include <gtest/gtest.h>

namespace tetherfs::runtime {
namespace {

using namespace std::chrono_literals;

// Returns the interval after a window with one response per `gap`, which cycle through `latencies`.
std::chrono::microseconds choose_interval(Duration gap, const std::vector<Duration>& latencies,
                                          bool is_sequential = true) {
  ResponsePacer pacer;
  for (int index = 1;; ++index) {
    const std::optional<Duration> interval = pacer.record_response(
        MonotonicTime(index * gap), latencies[index % latencies.size()], is_sequential);
    if (interval) return std::chrono::round<std::chrono::microseconds>(*interval);
  }
}

TEST(ResponsePacerTest, FewCallsInFlightAreNeverDelayed) {
  for (const Duration latency : {30us, 300us, 3000us, 30000us}) {
    for (int call_count = 1; call_count < 8; ++call_count) {
      EXPECT_EQ(choose_interval(latency / call_count, {latency}), 0us);
    }
  }
  EXPECT_EQ(choose_interval(1ms, {1s}, /*is_sequential=*/false), 0us);
}

TEST(ResponsePacerTest, IntervalIsHalfTheLatencyUpToTheMaximum) {
  EXPECT_EQ(choose_interval(25us, {400us}), 200us);
  EXPECT_EQ(choose_interval(25us, {8ms}), ResponsePacer::kMaxInterval);
  EXPECT_EQ(choose_interval(250us, {100us}, /*is_sequential=*/false), ResponsePacer::kMaxInterval);
}

TEST(ResponsePacerTest, SlowCallsDoNotDelayAFastSequenceOfCalls) {
  EXPECT_EQ(choose_interval(30us, {60us, 20ms}), 0us);
}

}  // namespace
}  // namespace tetherfs::runtime
