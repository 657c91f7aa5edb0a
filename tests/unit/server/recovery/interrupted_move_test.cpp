// The source and the target of a move stop together, as the servers of one failure domain do.
#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>

#include <gtest/gtest.h>

#include "control/cluster_health.h"
#include "raft/membership.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

const proto::Membership& get_newest_membership(const proto::ReplicaStatus& replica) {
  return replica.has_unapplied_membership() ? replica.unapplied_membership() : replica.membership();
}

TEST(MoveWindowTest, SourceIsRemovedWithinHalfATickOfThePromotion) {
  SimulatedCluster cluster;
  std::map<std::uint32_t, runtime::MonotonicTime> promotion_times;
  std::map<std::uint32_t, runtime::MonotonicTime> removal_times;
  cluster.add_server();
  const auto record_voter_changes = [&] {
    for (const std::uint32_t server : cluster.list_running_servers()) {
      for (const proto::ReplicaStatus& replica : cluster.get_replicas(server)) {
        const proto::Membership& membership = get_newest_membership(replica);
        if (!raft::is_voter(membership, ServerId{4})) continue;
        (membership.voters_size() == 4 ? promotion_times : removal_times)
            .try_emplace(replica.group(), cluster.get_client_loop().get_monotonic_time());
      }
    }
    return false;
  };
  ASSERT_FALSE(cluster.get_simulation().run_until(record_voter_changes, 10s));
  ASSERT_TRUE(promotion_times.contains(0));
  ASSERT_TRUE(std::ranges::any_of(
      promotion_times, [](const auto& entry) { return is_chunk_group(GroupId{entry.first}); }));
  for (const auto& [group, promotion_time] : promotion_times) {
    EXPECT_LT(removal_times.at(group) - promotion_time,
              ServerOptions{}.replication.tick_interval / 2)
        << "group " << group;
  }
}

// Stops the source and server 4 while both are voters of the root partition.
class InterruptedMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.add_server();
    const auto is_promotion_logged = [](const proto::ReplicaStatus& replica) {
      return replica.group() == 0 && get_newest_membership(replica).voters_size() == 4;
    };
    const auto is_target_promoted = [&] {
      return std::ranges::any_of(std::array{1U, 2U, 3U}, [&](std::uint32_t server) {
        return std::ranges::any_of(cluster_.get_replicas(server), is_promotion_logged) &&
               server != cluster_.get_map().partitions(0).move().remove_server();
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
