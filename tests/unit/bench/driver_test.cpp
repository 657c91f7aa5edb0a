#include "bench/driver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/checks.h"
#include "runtime/timer.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::bench {
namespace {

using namespace std::chrono_literals;

// Every operation takes 1 ms of virtual time, except the one at `special_index`.
struct ScriptedClient final : WorkloadClient {
  Task<void> prepare() override { co_return; }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    return {.name = "call",
            .task = run_call(call_count++ == special_index),
            .is_mutation = is_mutation};
  }

  Task<void> run_call(bool is_special) {
    co_await runtime::sleep_for(process.get_loop(), is_special ? special_duration : 1ms);
    if (is_special && is_special_wrong) throw Violation("/a", "wrong");
  }

  Statistics run_schedule(const Schedule& schedule, std::size_t client_count = 1) {
    runtime::EventLoop& loop = process.get_loop();
    Statistics statistics;
    simulation.run_task(drive_client(
        loop, *this, {schedule, loop.get_monotonic_time(), 0, client_count}, statistics));
    return statistics;
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, "client:1"};
  int call_count = 0;
  int special_index = 10;
  runtime::Duration special_duration = 1ms;
  bool is_special_wrong = false;
  bool is_mutation = false;
};

auto is_near(runtime::Duration expected) {
  return testing::AllOf(testing::Ge(expected * 0.98), testing::Le(expected * 1.02));
}

TEST(DriverTest, ClosedLoopStartsEachOperationAfterTheLast) {
  ScriptedClient client;
  client.special_duration = 500ms;

  const Statistics statistics = client.run_schedule({.duration = 1s});

  EXPECT_NEAR(statistics.operation_count, 501, 25);
  EXPECT_LT(statistics.latencies.get_quantile(0.99), 2ms);
  EXPECT_THAT(statistics.longest_stall, is_near(500ms));
}

TEST(DriverTest, OpenLoopDividesTheRateAmongClients) {
  EXPECT_EQ(ScriptedClient().run_schedule({.duration = 1s, .rate = 400}, 4).operation_count, 100);
}

TEST(DriverTest, OpenLoopChargesAStallToEveryDelayedOperation) {
  ScriptedClient client;
  client.special_duration = 720ms;

  const Statistics statistics = client.run_schedule({.duration = 1s, .rate = 100});

  // Operation 10 + k waits 720 - 9k ms, so the 31st of them is the 31st worst of 100.
  EXPECT_EQ(statistics.operation_count, 100);
  EXPECT_THAT(statistics.latencies.get_quantile(0.695), is_near(450ms));
  EXPECT_THAT(statistics.longest_stall, is_near(720ms));
}

TEST(DriverTest, OpenLoopRecordsOperationsThatNeverStarted) {
  ScriptedClient client;
  client.special_duration = 5s;

  const Statistics statistics = client.run_schedule({.duration = 1s, .rate = 100});

  EXPECT_EQ(statistics.operation_count, 11);
  EXPECT_EQ(statistics.unstarted_count, 89);
  EXPECT_THAT(statistics.latencies.get_quantile(0.5), is_near(4500ms));
}

TEST(DriverTest, ContinuesAfterAWrongReadAndDoesNotCountIt) {
  ScriptedClient client;
  client.is_special_wrong = true;

  const Statistics statistics = client.run_schedule({.operation_limit = 20});

  EXPECT_EQ(statistics.operation_count, 19);
  EXPECT_THAT(statistics.violation_descriptions,
              testing::ElementsAre(testing::EndsWith("call /a: wrong")));
}

TEST(DriverTest, StopsAfterAFailedMutation) {
  ScriptedClient client;
  client.is_special_wrong = true;
  client.is_mutation = true;

  const Statistics statistics = client.run_schedule({.operation_limit = 20});

  EXPECT_EQ(statistics.operation_count, 10);
  EXPECT_EQ(statistics.violation_count, 1);
}

TEST(LatencyHistogramTest, MergedQuantilesRoundUpByLessThanOnePercent) {
  LatencyHistogram merged;
  LatencyHistogram upper_half;
  for (int index = 1; index <= 1024; ++index) {
    (index <= 512 ? merged : upper_half).record(index * 37us);
  }
  merged.merge(upper_half);

  for (int index = 1; index <= 1024; ++index) {
    EXPECT_GE(merged.get_quantile(index / 1024.0), index * 37us);
    EXPECT_LT(merged.get_quantile(index / 1024.0), index * 37us * 1.01);
  }
  EXPECT_EQ(merged.get_max(), 1024 * 37us);
  EXPECT_EQ(LatencyHistogram().get_quantile(0.5), 0ns);
}

}  // namespace
}  // namespace tetherfs::bench
