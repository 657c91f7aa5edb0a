#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

#include <gtest/gtest.h>

#include "control/trust_policy.h"
#include "unit/server/client/remote_client.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Asks one server for its activity, which needs no quorum. `address` selects the role of the key.
class ActivityCaller {
 public:
  ActivityCaller(SimulatedCluster& cluster, const char* address)
      : simulation_(cluster.get_simulation()), process_(simulation_, address) {}

  bool is_served(std::uint32_t server) {
    pool_.set_address(ServerId{server}, SimulatedCluster::get_address(server));
    proto::Request request;
    request.mutable_get_activity();
    const Result<proto::Response> response = simulation_.run_task(
        pool_.call({ServerId{server}}, request, process_.get_loop().get_monotonic_time() + 5s));
    EXPECT_TRUE(response);
    return response && response->error() == 0;
  }

 private:
  simulation::Simulation& simulation_;
  simulation::Process process_;
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
};

TEST(TrustLeaseTest, IsolatedServerRefusesClientsUntilAPeerReturns) {
  SimulatedCluster cluster;
  ActivityCaller client(cluster, "client:1");
  ActivityCaller admin(cluster, "admin:2");
  for (const std::uint32_t server : {2, 3}) cluster.stop_server(server);
  EXPECT_TRUE(client.is_served(1));

  cluster.get_simulation().run_for(control::kTrustLeaseDuration);
  EXPECT_FALSE(client.is_served(1));
  EXPECT_TRUE(admin.is_served(1));

  cluster.restart_server(2);
  cluster.get_simulation().run_for(3s);
  EXPECT_TRUE(client.is_served(1));
}

// Two of seven servers run. They are the majority of one partition, and not of the control group.
class MinorityTrustLeaseTest : public testing::Test {
 protected:
  MinorityTrustLeaseTest() {
    const proto::ClusterMap map = cluster_.get_map();
    const auto& control_servers = map.control_group().servers();
    for (const proto::GroupPlacement& group : map.partitions()) {
      std::vector<std::uint32_t> servers(group.servers().begin(), group.servers().end());
      std::erase_if(servers, [&](auto id) { return std::ranges::count(control_servers, id) != 0; });
      if (servers.size() < 2) continue;
      partition_ = group.group();
      survivors_ = {servers[0], servers[1]};
    }
  }

  void SetUp() override { ASSERT_EQ(survivors_.size(), 2); }

  void stop_other_servers() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      if (std::ranges::count(survivors_, server) == 0) cluster_.stop_server(server);
    }
  }

  SimulatedCluster cluster_{1, {}, /*server_count=*/7, {.replica_count = 3, .partition_count = 7}};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::uint32_t partition_ = 0;
  std::vector<std::uint32_t> survivors_;
};

TEST_F(MinorityTrustLeaseTest, PartitionWithAMajorityKeepsItsLocksAndOpenFiles) {
  const RemoteClient holder(cluster_);
  const ObjectId directory =
      simulation_.run_task(holder->create_directory({}, kRootId, "d", {.partition = partition_}))
          .value()
          .id;
  const ObjectId file =
      simulation_.run_task(holder->create_file({}, directory, "file", {})).value().attributes.id;
  const LockRange range{.mode = LockMode::kExclusive};
  ASSERT_TRUE(
      simulation_.run_task(holder->set_lock({}, file, LockOwner{1}, range, OnLockConflict::kFail)));
  holder->retain(file);
  ASSERT_TRUE(simulation_.run_task(holder->unlink({}, directory, "file")));

  stop_other_servers();
  simulation_.run_for(10min);
  EXPECT_TRUE(simulation_.run_task(holder->write({}, file, 0, "x", Via::kDescriptor)));
  EXPECT_TRUE(simulation_.run_task(holder->test_lock({}, file, LockOwner{2}, range)).value());
}

TEST_F(MinorityTrustLeaseTest, ServersWithoutAMajorityOfAnyGroupRefuseClients) {
  ActivityCaller client(cluster_, "client:1");
  stop_other_servers();
  simulation_.run_for(3 * control::kTrustLeaseDuration);
  EXPECT_TRUE(client.is_served(survivors_[0]));
  cluster_.stop_server(survivors_[1]);
  simulation_.run_for(control::kTrustLeaseDuration);
  EXPECT_FALSE(client.is_served(survivors_[0]));
}

}  // namespace
}  // namespace tetherfs::server
