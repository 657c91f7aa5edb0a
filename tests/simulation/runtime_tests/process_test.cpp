#include "simulation/runtime/process.h"

#include <gmock/gmock.h>

#include "runtime/timer.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Task<int> return_after_sleep(runtime::EventLoop& loop, Duration delay, int value) {
  co_await runtime::sleep_for(loop, delay);
  co_return value;
}

class ProcessTest : public testing::Test {
 protected:
  Callback record_value(int value) {
    return [this, value] { values.push_back(value); };
  }

  Simulation simulation;
  Process process{simulation, "host"};
  runtime::EventLoop& loop = process.get_loop();
  std::vector<int> values;
};

TEST_F(ProcessTest, RunTaskAdvancesVirtualTimeToTheTimer) {
  EXPECT_EQ(simulation.run_task(return_after_sleep(loop, 5min, 7)), 7);
  EXPECT_EQ(simulation.get_time(), 5min);
}

TEST_F(ProcessTest, IdleCallbacksRunAfterInputAndDeferredCallbacks) {
  loop.post([&] {
    loop.defer_until_idle(record_value(3));
    loop.defer(record_value(1));
  });
  loop.post(record_value(2));
  simulation.run_for(1ms);
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
}

TEST_F(ProcessTest, CancelledAndUnboundedTimersNeverFire) {
  loop.cancel_timer(loop.add_timer(loop.get_monotonic_time() + 1ms, record_value(1)));
  loop.add_timer(runtime::kNoDeadline, record_value(2));
  loop.add_timer(runtime::MonotonicTime::min(), record_value(3));
  simulation.run_for(1h);
  EXPECT_THAT(values, ElementsAre(3));
}

TEST_F(ProcessTest, PauseDelaysCallbacksAndKeepsTheirOrder) {
  runtime::Executor& executor = process.create_executor();
  for (int value = 0; value < 4; ++value) executor.post(record_value(value));
  process.pause();
  simulation.run_for(1s);
  EXPECT_THAT(values, IsEmpty());
  process.resume();
  simulation.run_for(1s);
  EXPECT_THAT(values, ElementsAre(0, 1, 2, 3));
}

TEST_F(ProcessTest, NoCallbackStartsAfterACrashWithinAnIteration) {
  loop.post([&] {
    loop.defer(record_value(1));
    process.crash();
  });
  loop.post(record_value(2));
  loop.add_timer(loop.get_monotonic_time() + 1ms, record_value(3));
  simulation.run_for(1s);
  process.resume();
  simulation.run_for(1s);
  EXPECT_THAT(values, IsEmpty());
}

TEST_F(ProcessTest, TimersFollowTheClockRateAndIgnoreWallClockJumps) {
  Process fast_process(simulation, "fast", {.clock_rate = 2});
  fast_process.get_clock().set_wall_offset(-1h);
  simulation.run_task(return_after_sleep(fast_process.get_loop(), 10s, 0));
  EXPECT_EQ(simulation.get_time(), 5s);
  EXPECT_EQ(fast_process.get_loop().get_wall_time() - loop.get_wall_time(), 5s - 1h);
}

}  // namespace
}  // namespace tetherfs::simulation
