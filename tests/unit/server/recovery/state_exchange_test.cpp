// A rolled-back server learns of that from servers that its old map does not connect it to.
#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <set>
#include <string>

#include <gtest/gtest.h>

#include "control/forced_recovery.h"
#include "protocol/cluster_map.h"
#include "server/message_file.h"
#include "unit/server/simulated_cluster.h"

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

// Returns the number of recovered groups.
std::size_t force_recovery(SimulatedCluster& cluster, const std::set<std::uint32_t>& lost_servers) {
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation::Process admin(simulation, "admin:2");
  rpc::ConnectionPool pool(admin.get_loop(), admin.get_network(), {});
  const control::ClusterHealth health = simulation.run_task(control::query_cluster_health(
      admin.get_loop(), pool, std::make_shared<const proto::ClusterMap>(cluster.get_map()),
      runtime::kNoDeadline));
  control::ForcedRecoveryPlan plan = control::plan_forced_recovery(health, lost_servers);
  const proto::ClusterMap map =
      control::make_child_map(health, simulation.get_random().generate_bits());
  std::ranges::partition(plan.recoveries,
                         [](const auto& recovery) { return recovery.group == kControlGroup; });
  for (const control::ForcedRecovery& recovery : plan.recoveries) {
    proto::Request request = control::make_recovery_request(recovery, map);
    const rpc::Endpoint survivor = pool.get_endpoint(recovery.survivor, recovery.group);
    EXPECT_EQ(
        simulation.run_task(pool.call(survivor, request, runtime::kNoDeadline)).value().error(), 0);
    if (recovery.group == kControlGroup) simulation.run_for(2s);
  }
  admin.crash();
  simulation.run_for(20s);
  return plan.recoveries.size();
}

// Only server 4, which the map of the lost servers lacks, can tell them of the recovery.
TEST_P(StateExchangeTest, LostServersNeverServeWhileAnyOtherServerRuns) {
  SimulatedCluster cluster(GetParam());
  for (const std::uint32_t server : {1, 2}) cluster.stop_server(server);
  cluster.get_simulation().run_for(2s);
  ASSERT_EQ(force_recovery(cluster, {1, 2}), 7);
  cluster.add_server();
  cluster.get_simulation().run_for(20s);
  cluster.stop_server(3);
  cluster.get_simulation().run_for(2s);

  for (const std::uint32_t server : {1, 2}) cluster.restart_server(server);
  for (auto elapsed = 0ms; elapsed < 10s; elapsed += 5ms) {
    for (const std::uint32_t server : {1, 2}) {
      ASSERT_TRUE(
          std::ranges::none_of(cluster.get_replicas(server), &proto::ReplicaStatus::is_serving));
    }
    cluster.get_simulation().run_for(5ms);
  }
  EXPECT_EQ(cluster.get_map_version(1), cluster.get_map_version(4));
}

TEST_P(StateExchangeTest, CopyOfADiscardedHistoryIsRebuilt) {
  // The small log makes the store durable.
  SimulatedCluster cluster(GetParam(), {.log = {.segment_bytes = 8192, .budget_bytes = 16384}});
  const std::unique_ptr<Client> client = cluster.create_client();
  const std::array old_images = {cluster.capture_image(1), cluster.capture_image(2)};
  cluster.stop_server(3);
  for (int index = 0; index < 500; ++index) {
    ASSERT_TRUE(cluster.get_simulation().run_task(
        client->create_file({}, kRootId, std::to_string(index), {})));
  }
  cluster.stop_server(2);
  const MachineImage discarded_image = cluster.capture_image(2);
  for (const std::uint32_t server : {1, 2}) cluster.restore_image(server, old_images[server - 1]);
  for (const std::uint32_t server : {1, 2, 3}) cluster.restart_server(server, "restored");
  cluster.get_simulation().run_for(5s);
  ASSERT_EQ(force_recovery(cluster, {}), 7);

  cluster.restore_image(2, discarded_image);
  cluster.restart_server(2, "restored");
  const auto compute_digest = [&](std::uint32_t server) {
    return cluster.get_server(server).compute_store_digest(kRootPartition);
  };
  ASSERT_GT(cluster.get_replicas(2).front().applied_index(),
            cluster.get_replicas(3).front().last_index());
  cluster.get_simulation().run_for(60s);
  EXPECT_FALSE(is_recovering(cluster, 2));
  EXPECT_EQ(compute_digest(2), compute_digest(3));
}

void restore_all_servers(SimulatedCluster& cluster) {
  cluster.get_simulation().run_for(5s);
  for (const std::uint32_t server : {1, 2, 3}) cluster.restart_server(server, "restored");
  cluster.get_simulation().run_for(5s);
  ASSERT_EQ(force_recovery(cluster, {}), 7);
}

TEST_P(StateExchangeTest, UnmarkedRollbackOfARecoveredClusterReusesNoMapVersion) {
  SimulatedCluster cluster(GetParam());
  ASSERT_NO_FATAL_FAILURE(restore_all_servers(cluster));
  proto::Request request;
  request.mutable_change_membership()->mutable_add_server()->set_address("server-4:1");
  const auto change_map = [&] {
    cluster.get_simulation().run_for(5s);
    return cluster.call_leader(kControlGroup, request).value().change_membership().map().version();
  };
  cluster.stop_server(3);
  const MachineImage image = cluster.capture_image(2);
  const std::uint64_t lost_version = change_map();
  cluster.stop_server(1);
  cluster.restore_image(2, image);
  for (const std::uint32_t server : {2, 3}) cluster.restart_server(server);
  EXPECT_GT(change_map(), lost_version);
}

TEST_P(StateExchangeTest, MapOfDroppedServersNeverOvertakesTheRecoveredOne) {
  SimulatedCluster recovered(GetParam());
  ASSERT_NO_FATAL_FAILURE(restore_all_servers(recovered));

  SimulatedCluster dropped(GetParam());
  dropped.get_simulation().run_for(5s);
  dropped.stop_server(3);
  for (const std::uint32_t server : {1, 2})
    dropped.step_wall_clock(server, std::chrono::years(100));
  dropped.get_simulation().run_for(5s);
  dropped.add_server();
  EXPECT_GT(dropped.get_map().version(), std::chrono::years(30) / 1s);
  EXPECT_LT(dropped.get_map().version(), recovered.get_map().version());
}

// A server whose memory was restored gets such a report.
TEST_P(StateExchangeTest, ReportOfALaterLogPositionOfTheCurrentBootStartsARecovery) {
  SimulatedCluster cluster(GetParam());
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  cluster.stop_server(3);
  simulation.run_for(5s);
  simulation::Process peer(simulation, SimulatedCluster::get_address(3));
  rpc::ConnectionPool pool(peer.get_loop(), peer.get_network(),
                           {.file_system_id = cluster.get_map().parameters().file_system_id(),
                            .endpoint = rpc::Endpoint{ServerId{3}, 0}});
  pool.set_address(ServerId{1}, SimulatedCluster::get_address(1));
  const auto report_version = [&](const proto::DiskVersion& version) {
    proto::Request request;
    request.mutable_exchange_state()->mutable_server()->set_id(3);
    *request.mutable_exchange_state()->mutable_receiver_version() = version;
    return simulation.run_task(pool.call({ServerId{1}, 0}, request, runtime::kNoDeadline));
  };
  const auto read_disk_epoch = [&] {
    simulation.run_for(2s);
    proto::DiskState state;
    read_message_file(cluster.get_disk(1), kDiskStateFileName, state);
    return state.version().epoch();
  };
  proto::DiskVersion version = report_version({}).value().server_state().sender_version();
  EXPECT_TRUE(report_version(version));
  EXPECT_EQ(read_disk_epoch(), version.epoch());

  version.set_log_position(version.log_position() + (1 << 20));
  std::ignore = report_version(version);
  EXPECT_GT(read_disk_epoch(), version.epoch());
  peer.crash();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StateExchangeTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tetherfs::server
