// A rolled-back server learns of that from servers that its old map does not connect it to.
#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class StateExchangeTest : public testing::TestWithParam<std::uint64_t> {};

bool is_recovering(SimulatedCluster& cluster, std::uint32_t server) {
  return cluster.get_server(server).get_shard_status(0).is_recovering();
}

// Fails the test unless `server` starts to recover before any of its replicas has served.
void roll_back_server(SimulatedCluster& cluster, std::uint32_t server, const MachineImage& image) {
  cluster.restore_image(server, image);
  cluster.get_simulation().run_for(3s);
  cluster.restart_server(server);
  for (auto elapsed = 0ms; !is_recovering(cluster, server); elapsed += 1ms) {
    ASSERT_LT(elapsed, 5s);
    for (const proto::ReplicaStatus& replica : cluster.get_replicas(server)) {
      ASSERT_FALSE(replica.is_serving()) << "group " << replica.group();
    }
    cluster.get_simulation().run_for(1ms);
  }
  cluster.get_simulation().run_for(20s);
  EXPECT_EQ(cluster.get_map_version(server), cluster.get_map().version());
}

TEST_P(StateExchangeTest, RollbackToASingleServerRecoversWithoutServing) {
  SimulatedCluster cluster(GetParam(), {}, 1, {.replica_count = 3});
  const MachineImage image = cluster.capture_image(1);
  cluster.add_server();
  cluster.add_server();
  cluster.get_simulation().run_for(30s);
  ASSERT_EQ(cluster.get_map().partitions(0).servers_size(), 3);

  roll_back_server(cluster, 1, image);
  EXPECT_FALSE(is_recovering(cluster, 1));
}

TEST_P(StateExchangeTest, RollbackToBeforeAMoveOfSingleReplicasNeverServes) {
  SimulatedCluster cluster(GetParam(), {}, 2, {.replica_count = 1, .partition_count = 4});
  const MachineImage image = cluster.capture_image(1);
  cluster.add_server();
  cluster.get_simulation().run_for(10s);
  cluster.remove_server(2);
  cluster.get_simulation().run_for(30s);
  cluster.stop_server(2);

  roll_back_server(cluster, 1, image);
  for (const proto::ReplicaStatus& replica : cluster.get_replicas(1)) {
    EXPECT_FALSE(replica.is_serving()) << "group " << replica.group();
  }
}

TEST_P(StateExchangeTest, RollbackToBeforeTheReplacementOfAllPeersRecovers) {
  SimulatedCluster cluster(GetParam());
  const MachineImage image = cluster.capture_image(1);
  for (const std::uint32_t server : {2, 3}) {
    cluster.add_server();
    cluster.get_simulation().run_for(10s);
    cluster.remove_server(server);
    cluster.get_simulation().run_for(30s);
    ASSERT_TRUE(protocol::is_server_removed(cluster.get_map(), ServerId{server}));
    cluster.stop_server(server);
  }

  roll_back_server(cluster, 1, image);
  EXPECT_FALSE(is_recovering(cluster, 1));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StateExchangeTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tetherfs::server
