// The source and the target of a move stop together, as the servers of one failure domain do.
#include <algorithm>
#include <chrono>
#include <memory>

#include <gtest/gtest.h>

#include "control/cluster_health.h"
#include "simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Stops the source and server 4 while both are voters of the root partition.
class InterruptedMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.add_server();
    const auto is_target_promoted = [&] {
      return std::ranges::any_of(cluster_.get_replicas(4), [](const proto::ReplicaStatus& replica) {
        return replica.group() == 0 && replica.membership().voters_size() == 4;
      });
    };
    ASSERT_TRUE(simulation_.run_until(is_target_promoted, 60s));
    cluster_.stop_server(cluster_.get_map().partitions(0).move().remove_server());
    cluster_.stop_server(4);
    simulation_.run_for(10s);
  }

  control::GroupHealth query_root_partition() {
    simulation::Process admin(simulation_, "admin:2");
    rpc::ConnectionPool pool(admin.get_loop(), admin.get_network(), {});
    return simulation_
        .run_task(control::query_cluster_health(
            admin.get_loop(), pool, std::make_shared<const proto::ClusterMap>(cluster_.get_map()),
            admin.get_loop().get_monotonic_time() + 1s))
        .groups.front();
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
};

TEST_F(InterruptedMoveTest, HealthReportsNoMajorityUntilTheTargetReturns) {
  EXPECT_FALSE(query_root_partition().has_answering_majority());
  cluster_.restart_server(4);
  simulation_.run_for(10s);
  const control::GroupHealth group = query_root_partition();
  EXPECT_TRUE(group.has_answering_majority());
  EXPECT_TRUE(group.is_available());
}

using KnownIssueInterruptedMoveTest = InterruptedMoveTest;

TEST_F(KnownIssueInterruptedMoveTest, GroupIsUnavailableWithTwoOfItsThreeReplicas) {
  const control::GroupHealth group = query_root_partition();
  ASSERT_EQ(group.answering_replica_count, 2);
  EXPECT_FALSE(group.is_available());
}

}  // namespace
}  // namespace tetherfs::server
