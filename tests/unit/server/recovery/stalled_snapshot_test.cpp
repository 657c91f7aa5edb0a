// Only the thread that reads snapshots is stalled, on the leader of the root partition.
#include <algorithm>
#include <chrono>
#include <string>

#include <gtest/gtest.h>

#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(StalledSnapshotTest, AnotherLeaderSendsTheSnapshotAfterAMinute) {
  ServerOptions options;
  options.log.get_available_bytes = [] { return 0; };  // Compacts each applied entry.
  SimulatedCluster cluster(1, options);
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto get_root_replica = [&](std::uint32_t server) {
    const auto replicas = cluster.get_replicas(server);
    return *std::ranges::find(replicas, 0U, &proto::ReplicaStatus::group);
  };
  cluster.stall_snapshot_executor(1);
  cluster.restart_server(1);
  simulation.run_for(30s);
  cluster.stop_server(3);
  const auto client = cluster.create_client();
  for (int index = 0; index < 40; ++index) {
    ASSERT_TRUE(simulation.run_task(client->create_file({}, kRootId, std::to_string(index), {})));
    simulation.run_for(500ms);
  }
  const std::uint64_t last_index = get_root_replica(2).last_index();

  cluster.restart_server(3);
  simulation.run_for(50s);
  ASSERT_TRUE(get_root_replica(1).is_serving());
  ASSERT_LT(get_root_replica(3).last_index(), last_index);
  simulation.run_for(30s);
  EXPECT_GE(get_root_replica(3).last_index(), last_index);
  EXPECT_TRUE(cluster.get_server(1).get_shard_status(0).is_disk_stalled());
}

}  // namespace
}  // namespace tetherfs::server
