// Repairs while the disk of a possible target is stalled.
#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

TEST(StalledTargetTest, IsNotChosen) {
  ModelCluster cluster(8);
  cluster.run_until_steady();
  cluster.stalled_servers = {2};
  const int replica_count = cluster.count_replicas(2);
  ASSERT_EQ(cluster.remove_server(1), "");
  for (int round = 0; round < 100; ++round) {
    cluster.run_round();
    ASSERT_LE(cluster.count_replicas(2), replica_count);
  }
  EXPECT_EQ(cluster.count_replicas(1), 0);
}

TEST(StalledTargetTest, IsReplacedDuringARepair) {
  ModelCluster cluster(8);
  cluster.run_until_steady();
  cluster.stop_server(1);
  cluster.run_round();
  cluster.run_round(std::chrono::minutes(2));
  ASSERT_FALSE(cluster.list_moving_groups().empty());
  const std::uint32_t target = cluster.list_moving_groups().front()->move().add_server();
  cluster.stalled_servers = {target};
  cluster.run_until_steady();
  // A group with both servers has no majority.
  for (const proto::GroupPlacement* group : protocol::list_groups(cluster.get_map())) {
    EXPECT_LE(std::ranges::count(group->servers(), 1), std::ranges::count(group->servers(), target))
        << "group " << group->group();
  }
}

TEST(StalledTargetTest, IsNotItsOwnReplacement) {
  ModelCluster cluster(3);
  cluster.run_until_steady();
  cluster.stalled_servers = {2};
  cluster.run_round();
  cluster.run_round(std::chrono::hours(1));
  EXPECT_EQ(cluster.get_state(2), proto::ServerInfo::ACTIVE);
}

TEST(StalledTargetTest, KeepsItsMovesIfNoOtherServerCanTakeThem) {
  ModelCluster cluster(4);
  cluster.stop_server(1);
  cluster.stalled_servers = {2};
  cluster.run_until_steady();
  EXPECT_FALSE(cluster.list_moving_groups().empty());
  cluster.stalled_servers.clear();
  cluster.run_until_steady();
  EXPECT_EQ(cluster.count_replicas(1), 0);
}

}  // namespace
}  // namespace tetherfs::control
