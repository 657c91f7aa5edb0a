#include "client/mutation_window.h"

#include <gtest/gtest.h>

#include "simulation/runtime/process.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using runtime::Duration;
using runtime::MonotonicTime;

constexpr Duration kServiceTime = 1ms;

class MutationWindowTest : public testing::Test {
 protected:
  // The server executes one mutation per kServiceTime, also after its deadline. Its reply then
  // takes `reply_delay`.
  Task<void> run_mutation(std::optional<Duration> timeout, Duration reply_delay) {
    const MonotonicTime start_time = loop.get_monotonic_time();
    const MonotonicTime deadline = timeout ? start_time + *timeout : runtime::kNoDeadline;
    MutationWindow::Slot slot(window, deadline);
    if (slot.is_waiting() && !co_await slot.wait_for_admission()) co_return;
    ++sent_count;
    const MonotonicTime now = loop.get_monotonic_time();
    server_idle_time = std::max(server_idle_time, now) + kServiceTime;
    const MonotonicTime reply_time = server_idle_time + reply_delay;
    co_await runtime::sleep_for(loop, std::min(reply_time, deadline) - now);
    if (reply_time > deadline) co_return;
    ++success_count;
    if (reply_time - start_time > 100ms) last_slow_start = std::max(last_slow_start, start_time);
  }

  void offer_load(int count, Duration gap, std::optional<Duration> timeout,
                  Duration reply_delay = {}) {
    for (int index = 0; index < count; ++index) {
      scope.spawn(run_mutation(timeout, reply_delay));
      simulation.run_for(gap);
    }
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "client:1"};
  runtime::EventLoop& loop = process.get_loop();
  MutationWindow window{loop};
  MonotonicTime server_idle_time;
  MonotonicTime last_slow_start;
  int sent_count = 0;
  int success_count = 0;
  runtime::TaskScope scope;
};

TEST_F(MutationWindowTest, OverloadKeepsTheGoodputAndLatencyRecoversSoon) {
  offer_load(16000, kServiceTime / 2, 2s);
  EXPECT_GT(success_count, 7900);
  const MonotonicTime overload_end_time = loop.get_monotonic_time();
  offer_load(1600, kServiceTime * 5 / 2, 2s);
  EXPECT_LT(last_slow_start, overload_end_time + 500ms);
}

TEST_F(MutationWindowTest, GrowsToFillALongRoundTrip) {
  offer_load(3000, {}, 30s, /*reply_delay=*/300ms);
  EXPECT_EQ(sent_count, MutationWindow::kInitialSize);
  simulation.run_for(4500ms);
  EXPECT_EQ(success_count, 3000);
}

TEST_F(MutationWindowTest, BlockedMutationsDelayOthersOnlyBriefly) {
  offer_load(MutationWindow::kInitialSize, {}, 30s, /*reply_delay=*/1min);
  offer_load(1, 200ms, 30s);
  EXPECT_EQ(success_count, 1);
}

TEST_F(MutationWindowTest, MutationsWithoutADeadlineNeverWait) {
  offer_load(1000, {}, std::nullopt);
  EXPECT_EQ(sent_count, 1000);
}

TEST_F(MutationWindowTest, CancelledMutationsLeaveTheWindow) {
  offer_load(1000, {}, 30s);
  scope.cancel_all();
  offer_load(MutationWindow::kInitialSize, {}, 30s);
  EXPECT_EQ(sent_count, 2 * MutationWindow::kInitialSize);
}

}  // namespace
}  // namespace tetherfs::client
