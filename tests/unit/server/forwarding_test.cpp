#include <gmock/gmock.h>

#include "protocol/cluster_map.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

TEST(ForwardingTest, ExpiredDeadlineDoesNotReplaceTheCachedLeader) {
  SimulatedCluster cluster(1, {}, /*server_count=*/4, {.replica_count = 3});
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  std::uint32_t forwarder = 1;
  while (protocol::has_replica_on(cluster.get_map().partitions(0), ServerId{forwarder})) {
    ++forwarder;
  }
  const std::string forwarder_address = SimulatedCluster::get_address(forwarder);
  simulation::Process client(simulation, "client:1");
  rpc::ConnectionPool pool(client.get_loop(), client.get_network(), {});
  pool.set_address(ServerId{forwarder}, forwarder_address);
  const auto is_query_answered = [&](runtime::Duration timeout) {
    proto::Request request;
    request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(kRootId));
    const auto response = simulation.run_task(pool.call(
        {ServerId{forwarder}, 0}, request, client.get_loop().get_monotonic_time() + timeout));
    return response && response->error() == 0;
  };
  ASSERT_TRUE(is_query_answered(1s));

  simulation.get_network().partition_hosts({forwarder_address}, {SimulatedCluster::get_address(1)});
  ASSERT_FALSE(is_query_answered(10ms));
  simulation.run_for(10ms);
  simulation.get_network().heal_partitions();
  EXPECT_TRUE(is_query_answered(1s));
}

// The parameter is the number of replicas.
class CutLinkTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(CutLinkTest, RenamesBetweenTwoLeadersProceedWhileTheirLinkIsCut) {
  SimulatedCluster cluster(1, {}, /*server_count=*/3, {.replica_count = GetParam()});
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto client = cluster.create_client();
  const Context context{.timeout = 5s};
  const auto create_directory = [&](ObjectId parent, const char* name, std::uint32_t partition) {
    return simulation
        .run_task(client->create_directory(context, parent, name, {.partition = partition}))
        .value()
        .id;
  };
  ObjectId source = create_directory(kRootId, "a", 1);
  ObjectId target = create_directory(kRootId, "b", 2);
  create_directory(source, "moved", 1);

  simulation.get_network().block_direction(SimulatedCluster::get_address(2),
                                           SimulatedCluster::get_address(3));
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(simulation.run_task(
        client->rename(context, source, "moved", target, "moved", RenameMode::kReplace)));
    ASSERT_EQ(
        simulation.run_task(client->read_directory(context, target, 0, 10)).value().entries.size(),
        1);
    std::swap(source, target);
    simulation.run_for(500ms);
  }
}

INSTANTIATE_TEST_SUITE_P(, CutLinkTest, testing::Values(1, 3));

TEST(ForwardingTest, LeaderWithAnIsolatedReplicaOfTheTargetPartitionUsesAnotherServer) {
  SimulatedCluster cluster(1, {}, /*server_count=*/5, {.replica_count = 3, .partition_count = 10});
  simulation::Simulation& simulation = cluster.get_simulation();
  const auto client = cluster.create_client();
  simulation.run_for(5s);
  // The root's leader is the only server that hosts both partitions.
  const proto::ClusterMap map = cluster.get_map();
  const auto target = std::ranges::find_if(map.partitions(), [&](const auto& placement) {
    return placement.servers(0) != 1 &&
           std::ranges::all_of(map.partitions(0).servers(), [&](std::uint32_t server) {
             return protocol::has_replica_on(placement, ServerId{server}) == (server == 1);
           });
  });
  ASSERT_NE(target, map.partitions().end());
  const auto partition = static_cast<std::uint32_t>(target - map.partitions().begin());
  const ObjectId directory =
      simulation.run_task(client->create_directory({}, kRootId, "d", {.partition = partition}))
          .value()
          .id;
  ASSERT_TRUE(simulation.run_task(client->create_file({}, kRootId, "file", {})));
  for (const std::uint32_t server : target->servers()) {
    if (server == 1) continue;
    simulation.get_network().partition_hosts({SimulatedCluster::get_address(1)},
                                             {SimulatedCluster::get_address(server)});
  }
  EXPECT_TRUE(simulation.run_task(
      client->rename({}, kRootId, "file", directory, "file", RenameMode::kReplace)));
  EXPECT_TRUE(simulation.run_task(
      client->rename({}, directory, "file", kRootId, "file", RenameMode::kReplace)));
}

}  // namespace
}  // namespace tetherfs::server
