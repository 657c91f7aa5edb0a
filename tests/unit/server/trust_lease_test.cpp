#include <chrono>
#include <cstdint>

#include <gtest/gtest.h>

#include "control/trust_policy.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// A process with the key that its address implies.
class StatusCaller {
 public:
  StatusCaller(SimulatedCluster& cluster, const char* address)
      : simulation_(cluster.get_simulation()), process_(simulation_, address) {}

  bool is_served(std::uint32_t server) {
    pool_.set_address(ServerId{server}, SimulatedCluster::get_address(server));
    proto::Request request;
    request.mutable_get_shard_status();
    const Result<proto::Response> response = simulation_.run_task(
        pool_.call({ServerId{server}}, request, process_.get_loop().get_monotonic_time() + 1s));
    EXPECT_TRUE(response);
    return response && response->has_shard_status();
  }

 private:
  simulation::Simulation& simulation_;
  simulation::Process process_;
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
};

TEST(TrustLeaseTest, IsolatedServerRefusesClientsUntilAPeerReturns) {
  SimulatedCluster cluster;
  StatusCaller client(cluster, "client:1");
  StatusCaller admin(cluster, "admin:2");
  cluster.get_simulation().run_for(5s);
  for (const std::uint32_t server : {2, 3}) cluster.stop_server(server);
  EXPECT_TRUE(client.is_served(1));

  cluster.get_simulation().run_for(control::kTrustLeaseDuration);
  EXPECT_FALSE(client.is_served(1));
  EXPECT_TRUE(admin.is_served(1));

  cluster.restart_server(2);
  cluster.get_simulation().run_for(3s);
  EXPECT_TRUE(client.is_served(1));
}

TEST(TrustLeaseTest, HalfOfTheServersSufficeWithoutTheControlGroup) {
  SimulatedCluster cluster(1, {}, /*server_count=*/6, {.replica_count = 3});
  StatusCaller client(cluster, "client:1");
  cluster.get_simulation().run_for(5s);
  const proto::ClusterMap map = cluster.get_map();
  for (const std::uint32_t server : map.control_group().servers()) cluster.stop_server(server);
  cluster.get_simulation().run_for(3 * control::kTrustLeaseDuration);
  for (const std::uint32_t server : cluster.list_running_servers())
    EXPECT_TRUE(client.is_served(server)) << server;

  cluster.stop_server(cluster.list_running_servers().back());
  cluster.get_simulation().run_for(control::kTrustLeaseDuration);
  for (const std::uint32_t server : cluster.list_running_servers())
    EXPECT_FALSE(client.is_served(server)) << server;
}

TEST(TrustLeaseTest, ControlGroupSufficesWithoutHalfOfTheServers) {
  SimulatedCluster cluster(1, {}, /*server_count=*/6, {.replica_count = 3});
  StatusCaller client(cluster, "client:1");
  cluster.get_simulation().run_for(5s);
  const proto::GroupPlacement control_group = cluster.get_map().control_group();
  for (const std::uint32_t server : cluster.list_running_servers()) {
    if (server != control_group.servers(0) && server != control_group.servers(1))
      cluster.stop_server(server);
  }
  cluster.get_simulation().run_for(3 * control::kTrustLeaseDuration);
  for (const std::uint32_t server : cluster.list_running_servers())
    EXPECT_TRUE(client.is_served(server)) << server;
}

}  // namespace
}  // namespace tetherfs::server
