// Thousands of idle clients start at once, and every path passes through the root.
#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The load is that of 4,000 clients on processors that are 8 times as fast.
constexpr std::uint32_t kServerCount = 10;
constexpr int kClientCount = 500;
constexpr int kCallersPerClient = 2;
constexpr int kClientsPerProject = 13;
constexpr runtime::Duration kCallInterval = 250ms;
constexpr runtime::Duration kFrameCost = 480us;
constexpr runtime::Duration kHandshakeCost = 4ms;

class ColdStartTest : public testing::Test {
 protected:
  ColdStartTest() {
    simulation_.get_network().set_options({.latency = {800us, 1200us}});
    client::ClientConfig config;
    for (const std::uint32_t id : cluster_.list_running_servers())
      config.servers.push_back({ServerId{id}, SimulatedCluster::get_address(id)});
    for (int index = 0; index < kClientCount; ++index) {
      clients_.push_back(client::create_client(loop_, process_.get_network(), config));
      if (index % kClientsPerProject != 0) continue;
      const std::uint32_t project = index / kClientsPerProject;
      EXPECT_TRUE(simulation_.run_task(
          clients_[0]->create_directory({}, kRootId, std::to_string(project),
                                        {.partition = 1 + project % (4 * kServerCount - 1)})));
    }
  }

  Task<void> run_client(int index, runtime::Duration interval, runtime::Duration duration) {
    const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
    const std::string path = fmt::format("/{}", index / kClientsPerProject);
    Client& client = *clients_[index];
    for (runtime::Duration offset = interval * index / kClientCount; offset < duration;
         offset += interval) {
      co_await runtime::sleep_for(loop_,
                                  std::max(start_time + offset - loop_.get_monotonic_time(), {}));
      const auto directory = co_await client.lookup_directory({}, path);
      const std::string name = std::to_string(++call_count_);
      if (call_count_ % 4 == 0) {
        EXPECT_TRUE(co_await client.create_file({}, directory.value(), name, {}));
      } else {
        EXPECT_TRUE(
            (co_await client.lookup({}, directory.value(), name)).has_error(Error::kNotFound));
      }
      const std::size_t slot = (loop_.get_monotonic_time() - start_time) / kCallInterval;
      timeline_.resize(std::max(timeline_.size(), slot + 1));
      ++timeline_[slot];
    }
  }

  void run_clients(runtime::Duration interval, runtime::Duration duration) {
    timeline_.clear();
    runtime::TaskScope tasks;
    for (int index = 0; index < kClientCount * kCallersPerClient; ++index) {
      tasks.spawn(run_client(index % kClientCount, interval, duration));
    }
    while (tasks.get_task_count() > 0) simulation_.run_for(100ms);
  }

  SimulatedCluster cluster_{
      1, {}, kServerCount, {.replica_count = 3, .partition_count = 4 * kServerCount}};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  simulation::Process process_{simulation_, "client:1"};
  runtime::EventLoop& loop_ = process_.get_loop();
  std::deque<std::unique_ptr<Client>> clients_;
  std::vector<int> timeline_;  // The calls that finished in each kCallInterval.
  int call_count_ = 0;
};

TEST_F(ColdStartTest, HandshakesSpreadOverTheServersAndTheLoadIsServedAfterHalfASecond) {
  run_clients(1s, 1s);
  simulation_.run_for(3 * rpc::kIdleTimeout);
  simulation::SimulatedNetwork& network = simulation_.get_network();
  for (const std::uint32_t id : cluster_.list_running_servers()) {
    network.limit_processors(SimulatedCluster::get_address(id), kFrameCost, kHandshakeCost);
  }
  run_clients(kCallInterval, 2s);
  EXPECT_LT(network.get_handshake_count(SimulatedCluster::get_address(1)), kClientCount / 3);
  for (std::size_t slot = 500ms / kCallInterval; slot < 2s / kCallInterval; ++slot) {
    EXPECT_GE(timeline_.at(slot), kClientCount * kCallersPerClient * 9 / 10) << slot;
  }
}

}  // namespace
}  // namespace tetherfs::server
