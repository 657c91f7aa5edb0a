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

}  // namespace
}  // namespace tetherfs::server
