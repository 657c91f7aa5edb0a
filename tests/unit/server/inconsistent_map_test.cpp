// A server ignores an inconsistent map, whether a peer supplies it or the control group's log has
// it.
#include <any>
#include <chrono>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "control/control_group.h"
#include "unit/metadata/fake_replica.h"
#include "unit/rpc/simulated_rpc.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kForgedVersion = 1'000'000;

std::vector<proto::ClusterMap> make_inconsistent_maps(proto::ClusterMap map) {
  map.set_version(kForgedVersion);
  std::vector<proto::ClusterMap> maps;
  maps.emplace_back(map).mutable_partitions(0)->set_group(900);
  maps.emplace_back(map).mutable_partitions(0)->clear_servers();
  maps.emplace_back(map).mutable_partitions(0)->add_servers(1 << 30);
  maps.emplace_back(map).mutable_partitions(0)->add_replicas()->set_server(1 << 30);
  maps.emplace_back(map).mutable_chunk_groups(0)->mutable_move()->set_add_server(1 << 30);
  maps.emplace_back(map).mutable_chunk_groups(0)->clear_initial_servers();
  maps.emplace_back(map).clear_control_group();
  maps.emplace_back(map).set_last_server_id(1);
  maps.emplace_back(map).set_last_server_id(UINT32_MAX);
  maps.emplace_back(map).add_ring(1 << 30);
  maps.emplace_back(map).clear_ring();
  maps.emplace_back(map).mutable_parameters()->set_object_number_bits(200);
  return maps;
}

TEST(InconsistentMapTest, MapOfAPeerIsNotAdopted) {
  SimulatedCluster cluster;
  cluster.stop_server(3);
  rpc::TestServer peer(cluster.get_simulation(), 3, {.file_system_id = 0});
  proto::ClusterMap& served_map = *peer.handlers.front().response.mutable_cluster_map();
  for (const proto::ClusterMap& map : make_inconsistent_maps(cluster.get_map())) {
    served_map = map;
    cluster.get_simulation().run_for(3s);
    ASSERT_LT(cluster.get_map().version(), kForgedVersion);
  }

  served_map = cluster.get_map();
  served_map.set_version(kForgedVersion);
  cluster.get_simulation().run_for(3s);
  EXPECT_GE(cluster.get_map().version(), kForgedVersion);
  peer.process.crash();
}

TEST(InconsistentMapTest, CommandOfTheControlGroupHasNoEffect) {
  SimulatedCluster cluster;
  simulation::Process process(cluster.get_simulation(), "replica:1");
  rpc::ConnectionPool pool(process.get_loop(), process.get_network(), {});
  rpc::Router router(process.get_loop(), pool,
                     std::make_shared<proto::ClusterMap>(cluster.get_map()));
  const control::ShardContext shard{.loop = process.get_loop(), .pool = pool, .caller = router};
  metadata::FakeReplica replica(process.get_loop(), kControlGroup);
  const proto::ClusterMap seed_map = cluster.get_map();
  int change_count = 0;
  control::ControlGroup group(shard, replica, seed_map, [&](const auto&) { ++change_count; });

  proto::ControlCommand command;
  command.mutable_update_map();
  std::vector<std::string> commands = {"\xff", "", command.SerializeAsString()};
  for (const proto::ClusterMap& map : make_inconsistent_maps(seed_map)) {
    *command.mutable_recovered_map() = map;
    commands.push_back(command.SerializeAsString());
  }
  for (const std::string& bytes : commands) {
    EXPECT_FALSE(std::any_cast<Result<void>>(group.apply(1, bytes)));
  }
  EXPECT_EQ(change_count, 0);
  *command.mutable_seed_map() = seed_map;
  EXPECT_TRUE(std::any_cast<Result<void>>(group.apply(1, command.SerializeAsString())));
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace tetherfs::server
