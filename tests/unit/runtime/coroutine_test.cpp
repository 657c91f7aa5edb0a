#include <memory>
#include <optional>
#include <stdexcept>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "simulation/runtime/process.h"

namespace tetherfs::runtime {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class CoroutineTest : public testing::Test {
 protected:
  Task<int> return_after(Duration delay, int value) {
    const absl::Cleanup count_exit = [this] { ++exit_count; };
    co_await sleep_for(loop, delay);
    co_return value;
  }

  Task<void> record_result(Task<int> task) { values.push_back(co_await task); }
  Task<void> record_future(Future<int> future) { values.push_back(co_await future); }

  std::vector<Task<int>> make_delayed_tasks() {
    std::vector<Task<int>> tasks;
    tasks.push_back(return_after(3s, 1));
    tasks.push_back(return_after(1s, 2));
    tasks.push_back(return_after(2s, 3));
    return tasks;
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "host:1"};
  EventLoop& loop = process.get_loop();
  std::vector<int> values;
  int exit_count = 0;
  TaskScope scope;
};

Task<int> count_start(int& start_count) { co_return ++start_count; }

Task<int> sum_sequentially(int task_count) {
  int start_count = 0;
  for (int index = 0; index < task_count; ++index) co_await count_start(start_count);
  co_return start_count;
}

Task<void> throw_error() {
  throw std::runtime_error("failure");
  co_return;
}

Task<bool> catch_error() {
  try {
    co_await throw_error();
  } catch (const std::runtime_error&) {
    co_return true;
  }
  co_return false;
}

template <typename T>
Task<void> discard_result(Task<T> task) {
  co_await task;
}

TEST_F(CoroutineTest, TaskStartsOnlyWhenAwaited) {
  int start_count = 0;
  Task<int> task = count_start(start_count);
  EXPECT_EQ(start_count, 0);
  EXPECT_EQ(simulation.run_task(std::move(task)), 1);
}

TEST_F(CoroutineTest, TasksThatFinishAtOnceDoNotGrowTheStack) {
  EXPECT_EQ(simulation.run_task(sum_sequentially(1000000)), 1000000);
}

TEST_F(CoroutineTest, ExceptionReachesTheAwaitingTask) {
  EXPECT_TRUE(simulation.run_task(catch_error()));
}

TEST_F(CoroutineTest, ScopeReleasesFinishedTasksInAnyOrder) {
  for (Task<int>& task : make_delayed_tasks()) scope.spawn(record_result(std::move(task)));
  EXPECT_EQ(scope.get_task_count(), 3);
  simulation.run_for(4s);
  EXPECT_THAT(values, ElementsAre(2, 3, 1));
  EXPECT_EQ(scope.get_task_count(), 0);
}

TEST_F(CoroutineTest, CancellationDestroysNestedTasksAndTheirTimers) {
  scope.spawn(record_result(return_after(1s, 1)));
  scope.cancel_all();
  EXPECT_EQ(exit_count, 1);
  simulation.run_for(2s);
  EXPECT_THAT(values, ElementsAre());
}

TEST_F(CoroutineTest, PromiseDeliversItsFirstValueWithoutReentry) {
  const Promise<int> promise(loop);
  scope.spawn(record_future(promise.get_future()));
  promise.set_value(1);
  promise.set_value(2);
  EXPECT_THAT(values, ElementsAre());
  simulation.run_for(1ms);
  EXPECT_THAT(values, ElementsAre(1));
}

TEST_F(CoroutineTest, FutureOfAFulfilledPromiseDoesNotSuspend) {
  const Promise<int> promise(loop);
  promise.set_value(1);
  scope.spawn(record_future(promise.get_future()));
  EXPECT_THAT(values, ElementsAre(1));
}

TEST_F(CoroutineTest, WaiterMayBeCancelledBetweenFulfilmentAndResumption) {
  const Promise<int> promise(loop);
  scope.spawn(record_future(promise.get_future()));
  promise.set_value(1);
  scope.cancel_all();
  simulation.run_for(1ms);
  EXPECT_THAT(values, ElementsAre());
}

TEST_F(CoroutineTest, WhenAllRunsConcurrentlyAndKeepsTheOrder) {
  EXPECT_THAT(simulation.run_task(when_all(loop, make_delayed_tasks())), ElementsAre(1, 2, 3));
  EXPECT_LT(simulation.get_time(), 4s);
  EXPECT_THAT(simulation.run_task(when_all(loop, std::vector<Task<int>>())), ElementsAre());
}

TEST_F(CoroutineTest, CancellingWhenAllCancelsItsTasks) {
  scope.spawn(discard_result(when_all(loop, make_delayed_tasks())));
  simulation.run_for(1500ms);
  EXPECT_EQ(exit_count, 1);
  scope.cancel_all();
  EXPECT_EQ(exit_count, 3);
}

TEST_F(CoroutineTest, RestartingATimerReplacesItsCallback) {
  Timer timer(loop);
  timer.start_after(1s, [&] { values.push_back(1); });
  timer.start_after(2s, [&] { values.push_back(2); });
  simulation.run_for(3s);
  EXPECT_THAT(values, ElementsAre(2));
  EXPECT_FALSE(timer.is_pending());
}

TEST_F(CoroutineTest, TimerCallbackMayRestartOrDestroyItsTimer) {
  auto timer = std::make_unique<Timer>(loop);
  timer->start_after(1s, [&] { timer->start_after(1s, [&] { timer.reset(); }); });
  simulation.run_for(3s);
  EXPECT_EQ(timer, nullptr);
}

}  // namespace
}  // namespace tetherfs::runtime
