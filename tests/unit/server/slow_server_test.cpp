// Servers that run for only a quarter of the time.
#include <algorithm>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class SlowServerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  SlowServerTest() {
    simulation_.run_for(15s);
    for (std::uint32_t partition = 0; partition < 3; ++partition) {
      directories_.push_back(
          simulation_
              .run_task(client_->create_directory({}, kRootId, std::to_string(partition),
                                                  {.partition = partition}))
              .value()
              .id);
    }
  }

  Task<void> throttle_server(std::uint32_t server) {
    while (is_throttling_) {
      cluster_.get_process(server).pause();
      co_await runtime::sleep_for(loop_, 60ms);
      cluster_.get_process(server).resume();
      co_await runtime::sleep_for(loop_, 20ms);
    }
  }

  Task<void> publish_file(std::size_t index) {
    const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
    const std::string name = std::to_string(index);
    const ObjectId source = directories_[index % 3];
    EXPECT_TRUE(co_await client_->create_file({}, source, name, {}));
    EXPECT_TRUE(co_await client_->rename({}, source, name, directories_[(index + 1) % 3], name,
                                         RenameMode::kReplace));
    latencies_.push_back(loop_.get_monotonic_time() - start_time);
  }

  // Publishes files in an open loop. Returns the 99th percentile of their latency in microseconds.
  std::int64_t measure_latency(runtime::Duration duration) {
    constexpr auto kInterval = 7ms;
    latencies_.clear();
    for (; duration > 0s; duration -= kInterval) {
      tasks_.spawn(publish_file(file_count_++));
      simulation_.run_for(kInterval);
    }
    std::ranges::sort(latencies_);
    return latencies_.at(latencies_.size() * 99 / 100) / 1us;
  }

  std::int64_t count_leaderships(std::uint32_t server) {
    return std::ranges::count_if(cluster_.get_replicas(server), &proto::ReplicaStatus::is_serving);
  }

  SimulatedCluster cluster_{GetParam()};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  runtime::EventLoop& loop_ = cluster_.get_client_loop();
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::vector<ObjectId> directories_;
  std::vector<runtime::Duration> latencies_;
  std::size_t file_count_ = 0;
  bool is_throttling_ = true;
  runtime::TaskScope tasks_;
};

INSTANTIATE_TEST_SUITE_P(, SlowServerTest, testing::Range<std::uint64_t>(1, 5));

TEST_P(SlowServerTest, LeadershipsLeaveWithinTwoSecondsAndReturnAfterTheRecovery) {
  const std::int64_t normal_latency = measure_latency(2s);
  const std::int64_t leadership_count = count_leaderships(1);
  ASSERT_GT(leadership_count, 0);

  tasks_.spawn(throttle_server(1));
  EXPECT_GT(measure_latency(2s), 3 * normal_latency);
  EXPECT_EQ(count_leaderships(1), 0);
  EXPECT_LE(measure_latency(10s), 3 * normal_latency);
  const std::uint64_t election_count = cluster_.get_counter(1, "elections_won");
  simulation_.run_for(30s);
  EXPECT_EQ(cluster_.get_counter(1, "elections_won"), election_count);

  is_throttling_ = false;
  simulation_.run_for(3s);
  EXPECT_EQ(count_leaderships(1), 0);
  simulation_.run_for(10s);
  EXPECT_EQ(count_leaderships(1), leadership_count);
}

TEST_P(SlowServerTest, LeadershipsLeaveWhileAnotherServerIsDown) {
  cluster_.stop_server(3);
  measure_latency(7s);
  ASSERT_GT(count_leaderships(1), 0);
  tasks_.spawn(throttle_server(1));
  measure_latency(2s);
  EXPECT_EQ(count_leaderships(1), 0);
}

TEST_P(SlowServerTest, LeadershipsLeaveDirectlyAfterTheirReturn) {
  const std::int64_t leadership_count = count_leaderships(1);
  cluster_.get_process(1).pause();
  measure_latency(2s);
  cluster_.get_process(1).resume();
  measure_latency(5s);
  ASSERT_EQ(count_leaderships(1), leadership_count);
  tasks_.spawn(throttle_server(1));
  measure_latency(2s);
  EXPECT_EQ(count_leaderships(1), 0);
}

TEST_P(SlowServerTest, NoLeadershipMovesIfAllServersAreSlow) {
  const auto count_transfers = [this] {
    std::uint64_t count = 0;
    for (const std::uint32_t server : {1, 2, 3})
      count += cluster_.get_counter(server, "leadership_transfers");
    return count;
  };
  const std::uint64_t transfer_count = count_transfers();
  for (const std::uint32_t server : {1, 2, 3}) tasks_.spawn(throttle_server(server));
  measure_latency(10s);
  EXPECT_GT(cluster_.get_counter(1, "loop_slowdowns"), 0);
  EXPECT_EQ(count_transfers(), transfer_count);
}

TEST_P(SlowServerTest, LeadershipsStayForAMinuteIfAnotherMemberIsSlowToo) {
  measure_latency(1s);
  tasks_.spawn(throttle_server(2));
  measure_latency(3s);
  const std::uint64_t transfer_count = cluster_.get_counter(1, "leadership_transfers");
  ASSERT_GT(count_leaderships(1), 0);
  tasks_.spawn(throttle_server(1));
  measure_latency(15s);
  EXPECT_EQ(cluster_.get_counter(1, "leadership_transfers"), transfer_count);
  measure_latency(50s);
  EXPECT_EQ(count_leaderships(1), 0);
}

TEST_P(SlowServerTest, OnePauseDoesNotMakeAServerSlow) {
  cluster_.get_process(1).pause();
  measure_latency(3s);
  cluster_.get_process(1).resume();
  measure_latency(3s);
  EXPECT_EQ(cluster_.get_counter(1, "loop_slowdowns"), 0);
}

}  // namespace
}  // namespace tetherfs::server
