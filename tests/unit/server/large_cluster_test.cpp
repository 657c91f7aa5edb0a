#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "control/placement/placement.h"
#include "protocol/cluster_map.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// A cluster with one partition and one chunk group per server.
class LargeCluster : public SimulatedCluster {
 public:
  explicit LargeCluster(std::uint32_t server_count)
      : SimulatedCluster(1, {}, server_count,
                         {.replica_count = 3, .partition_count = server_count}) {}

  // Returns the bytes that the mean server sends per second.
  std::uint64_t measure_traffic(std::chrono::seconds duration) {
    const simulation::SimulatedNetwork& network = get_simulation().get_network();
    const std::uint64_t initial_bytes = network.get_sent_bytes();
    get_simulation().run_for(duration);
    return (network.get_sent_bytes() - initial_bytes) / duration.count() /
           list_running_servers().size();
  }

  bool has_replica_on(std::uint32_t server) {
    const proto::ClusterMap map = get_map();
    return std::ranges::any_of(protocol::list_groups(map), [&](const auto* group) {
      return protocol::has_replica_on(*group, ServerId{server});
    });
  }
};

void expect_constant_cost_per_server(std::uint32_t server_count) {
  const std::uint64_t small_cluster_traffic = LargeCluster(20).measure_traffic(10s);
  LargeCluster cluster(server_count);
  const std::uint64_t idle_traffic = cluster.measure_traffic(10s);
  testing::Test::RecordProperty("small_cluster_traffic", std::to_string(small_cluster_traffic));
  testing::Test::RecordProperty("idle_traffic", std::to_string(idle_traffic));
  EXPECT_LT(idle_traffic, small_cluster_traffic * 5 / 4);

  simulation::Simulation& simulation = cluster.get_simulation();
  const std::unique_ptr<Client> client = cluster.create_client();
  std::vector<ObjectId> directories(server_count);
  for (std::uint32_t index = 0; index < server_count; ++index) {
    directories[index] = simulation
                             .run_task(client->create_directory({}, kRootId, std::to_string(index),
                                                                {.partition = index}))
                             .value()
                             .id;
  }

  cluster.stop_server(1);
  simulation.run_for(std::chrono::seconds(control::kDefaultLostServerSeconds));
  int repair_seconds = 0;
  for (; cluster.has_replica_on(1); ++repair_seconds) {
    ASSERT_LT(repair_seconds, 60);
    simulation.run_for(1s);
  }
  testing::Test::RecordProperty("repair_seconds", repair_seconds);
  for (const ObjectId directory : directories) {
    EXPECT_TRUE(simulation.run_task(client->create_directory({}, directory, "inner", {})));
  }
}

TEST(LargeClusterTest, CostPerServerIsConstantUpTo100Servers) {
  expect_constant_cost_per_server(100);
}

// Takes minutes and several gigabytes. Run it with --gtest_also_run_disabled_tests.
TEST(LargeClusterTest, DISABLED_CostPerServerIsConstantUpTo1000Servers) {
  expect_constant_cost_per_server(control::kMaxServerCount);
}

}  // namespace
}  // namespace tetherfs::server
