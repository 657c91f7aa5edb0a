#include <sys/eventfd.h>

#include <future>
#include <map>
#include <memory>
#include <stdexcept>
#include <thread>
#include <vector>

#include <gmock/gmock.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "runtime/descriptor_watcher.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/threads/thread_executor.h"
#include "runtime/timer.h"
#include "unit/runtime/loop_runner.h"

namespace tetherfs::runtime {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class EventLoopTest : public testing::Test {
 protected:
  Callback record(int value) {
    return [this, value] { values.push_back(value); };
  }

  EpollEventLoop loop;
  std::vector<int> values;
};

TEST_F(EventLoopTest, IdleCallbacksRunAfterAllDeferredCallbacks) {
  loop.defer_until_idle([&] {
    values.push_back(4);
    loop.defer_until_idle(record(6));
    loop.defer(record(5));
  });
  loop.defer([&] {
    loop.defer(record(3));
    values.push_back(1);
  });
  loop.defer(record(2));
  ASSERT_TRUE(run_until(loop, [&] { return values.size() == 6; }));
  EXPECT_THAT(values, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(EventLoopTest, EndlessDeferralDoesNotStarveTimers) {
  std::function<void()> defer_again = [&] { loop.defer(defer_again); };
  defer_again();
  loop.add_timer(loop.get_monotonic_time() + 1ms, record(1));
  EXPECT_TRUE(run_until(loop, [&] { return !values.empty(); }));
}

TEST_F(EventLoopTest, TimersFireInOrderOfExpiryAndNeverEarly) {
  const MonotonicTime start = loop.get_monotonic_time();
  loop.add_timer(start + 1h, record(0));
  loop.add_timer(start + 20ms, record(3));
  loop.add_timer(start + 5ms, record(1));
  loop.add_timer(start + 5ms, record(2));
  ASSERT_TRUE(run_until(loop, [&] { return values.size() == 3; }));
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
  EXPECT_GE(loop.get_monotonic_time(), start + 20ms);
}

TEST_F(EventLoopTest, CancellingTheEarliestTimerKeepsLaterOnes) {
  const MonotonicTime start = loop.get_monotonic_time();
  const TimerId earliest = loop.add_timer(start + 1ms, record(1));
  loop.add_timer(start + 10ms, record(2));
  loop.cancel_timer(earliest);
  ASSERT_TRUE(run_until(loop, [&] { return !values.empty(); }));
  EXPECT_THAT(values, ElementsAre(2));
}

TEST_F(EventLoopTest, NoCallbackBeginsAfterStop) {
  loop.defer([&] { loop.stop(); });
  loop.defer(record(1));
  loop.defer_until_idle(record(2));
  loop.run();
  EXPECT_THAT(values, ElementsAre());
}

TEST_F(EventLoopTest, PostsOfEachThreadRunInOrder) {
  constexpr int kPostCount = 10000;
  std::vector<int> next_values(4);
  loop.start("a-name-longer-than-15-bytes");
  {
    std::vector<std::jthread> threads;
    threads.reserve(next_values.size());
    for (int& next_value : next_values) {
      threads.emplace_back([&] {
        for (int value = 0; value < kPostCount; ++value) {
          loop.post([&next_value, value] { next_value += next_value == value ? 1 : 0; });
        }
      });
    }
  }
  loop.post([&] { loop.stop(); });
  loop.join();
  EXPECT_THAT(next_values, testing::Each(kPostCount));
}

TEST_F(EventLoopTest, WatcherThatAnotherHandlerDestroysGetsNoPendingEvent) {
  const std::array events{FileDescriptor(eventfd(1, EFD_CLOEXEC)),
                          FileDescriptor(eventfd(1, EFD_CLOEXEC))};
  std::array<std::optional<DescriptorWatcher>, 2> watchers;
  for (int index = 0; index < 2; ++index) {
    watchers[index].emplace(loop, events[index].get(), Readiness{.is_readable = true},
                            [&, index](Readiness /*readiness*/) {
                              values.push_back(index);
                              watchers[1 - index].reset();
                            });
  }
  loop.run_iteration();
  EXPECT_EQ(values.size(), 1);
}

TEST_F(EventLoopTest, SlowWatchersOfLowPriorityAlternateAndYieldToOtherWork) {
  constexpr int kNormalIndex = 3;
  constexpr int kTimerValue = 9;
  std::array<FileDescriptor, kNormalIndex + 1> events;
  std::array<std::optional<DescriptorWatcher>, kNormalIndex + 1> watchers;
  for (int index = 0; index <= kNormalIndex; ++index) {
    events[index] = FileDescriptor(eventfd(1, EFD_CLOEXEC));
    const auto handler = [&, index](Readiness /*readiness*/) {
      values.push_back(index);
      while (!loop.has_time_slice_ended()) std::this_thread::yield();
    };
    watchers[index].emplace(loop, events[index].get(), Readiness{.is_readable = true}, handler);
    watchers[index]->set_low_priority(index != kNormalIndex);
  }
  loop.add_timer({}, [&] { values.push_back(kTimerValue); });
  loop.run_iteration();
  watchers[1].reset();
  loop.run_iteration();
  loop.run_iteration();
  EXPECT_EQ(values, (std::vector{kNormalIndex, 0, kTimerValue, kNormalIndex, 2, kNormalIndex, 0}));
}

TEST_F(EventLoopTest, PostInterruptsThePacingOfAClient) {
  loop.enable_response_pacing();
  loop.post([&] { loop.pace_iterations(std::chrono::hours(1), kNoDeadline); });
  loop.run_iteration();
  const std::jthread caller([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    loop.post([&] { values.push_back(1); });
  });
  loop.run_iteration();
  EXPECT_EQ(values, std::vector{1});
}

TEST(TimerQueueTest, RandomOperationsMatchAnOrderedMap) {
  std::mt19937 random(1);
  TimerQueue queue;
  std::map<std::pair<MonotonicTime, int>, TimerId> expected;
  int fired_step = 0;
  for (int step = 0; step < 20000; ++step) {
    const MonotonicTime expiry(Duration(random() % 100));
    const auto victim = expected.lower_bound({expiry, 0});
    if (random() % 5 < 3 || victim == expected.end()) {
      expected[{expiry, step}] = queue.add(expiry, [&fired_step, step] { fired_step = step; });
    } else if (random() % 2 == 0) {
      queue.cancel(expected.extract(victim).mapped());
    } else {
      queue.take_next()();
      ASSERT_EQ(fired_step, expected.begin()->first.second);
      queue.cancel(expected.extract(expected.begin()).mapped());
    }
  }
}

TEST(EventLoopLifetimeTest, PendingCallbacksThatOwnTimersAreDestroyedWithTheLoop) {
  std::weak_ptr<Timer> observer;
  {
    EpollEventLoop loop;
    auto timer = std::make_shared<Timer>(loop);
    observer = timer;
    timer->start_after(1h, [] {});
    loop.post([timer] {});
    loop.defer([timer] {});
    loop.add_timer(loop.get_monotonic_time() + 1h, [timer] {});
  }
  EXPECT_TRUE(observer.expired());
}

TEST(ThreadExecutorTest, RunsCallbacksOnAnotherThreadUntilStopped) {
  ThreadExecutor executor("worker");
  std::promise<std::thread::id> thread_id;
  executor.post([&] { thread_id.set_value(std::this_thread::get_id()); });
  EXPECT_NE(thread_id.get_future().get(), std::this_thread::get_id());
  executor.stop();
  executor.post([] { ADD_FAILURE() << "a callback ran after stop"; });
}

void throw_on_executor() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("stderr"));
  ThreadExecutor executor("worker");
  executor.post([] { throw std::runtime_error("cannot sync log-1"); });
  std::this_thread::sleep_for(1min);
}

TEST(ThreadExecutorDeathTest, EscapingExceptionIsLoggedAndStopsTheProcess) {
  EXPECT_EXIT(throw_on_executor(), testing::ExitedWithCode(1), "cannot sync log-1");
}

}  // namespace
}  // namespace tetherfs::runtime
