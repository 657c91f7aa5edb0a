#include "control/membership_change.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

using namespace std::chrono_literals;
using proto::ServerInfo;
using testing::HasSubstr;

TEST(DrainTest, RefusesToCostAGroupItsMajority) {
  EXPECT_THAT(ModelCluster(1).drain_server(1), HasSubstr("the only copy of partition 0"));
  EXPECT_THAT(ModelCluster(2).drain_server(1), HasSubstr("only 2 replicas"));

  ModelCluster cluster(3);
  cluster.stop_server(3);
  EXPECT_THAT(cluster.drain_server(1), HasSubstr("because server 3 is down"));
  cluster.start_server(3);
  EXPECT_EQ(cluster.drain_server(1), "");
  EXPECT_EQ(cluster.drain_server(1), "");
  EXPECT_THAT(cluster.drain_server(2), HasSubstr("because server 1 is down, drained"));
  EXPECT_EQ(cluster.undrain_server(1), "");
  EXPECT_EQ(cluster.drain_server(2), "");
}

TEST(DrainTest, FiveReplicasAllowTwoDrainedServers) {
  ModelCluster cluster(5, 5);
  EXPECT_EQ(cluster.drain_server(1), "");
  EXPECT_EQ(cluster.drain_server(2), "");
  EXPECT_THAT(cluster.drain_server(3), HasSubstr("would lose its majority"));
}

TEST(DrainTest, LastsUntilTheServerRestartsAndMovesNothing) {
  ModelCluster cluster(5);
  ASSERT_EQ(cluster.drain_server(1), "");
  cluster.run_until_steady();
  cluster.stop_server(1);
  cluster.run_round();
  cluster.run_round(9min);
  EXPECT_EQ(cluster.get_state(1), ServerInfo::DRAINED);
  cluster.start_server(1);
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_state(1), ServerInfo::ACTIVE);
  EXPECT_EQ(cluster.move_count + cluster.leader_change_count, 0);
}

TEST(DrainTest, CountsForAServerThatIsBeingRemovedUntilItRestarts) {
  ModelCluster cluster(4);
  cluster.are_moves_stalled = true;
  ASSERT_EQ(cluster.remove_server(1), "");
  ASSERT_EQ(cluster.drain_server(1), "");
  cluster.run_round();
  EXPECT_EQ(cluster.get_state(1), ServerInfo::REMOVING);
  EXPECT_THAT(cluster.drain_server(2), HasSubstr("because server 1 is down, drained"));
  cluster.start_server(1);
  cluster.run_round();
  EXPECT_EQ(cluster.drain_server(2), "");
}

TEST(DrainTest, LostServerRejoinsAsDrained) {
  ModelCluster cluster(4);
  cluster.stop_server(1);
  cluster.run_until_steady();
  cluster.start_server(1);
  ASSERT_EQ(cluster.drain_server(1), "");
  ASSERT_EQ(cluster.get_state(1), ServerInfo::LOST);
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_state(1), ServerInfo::DRAINED);
}

// Five servers. Every group has caught-up voters on servers 1 to 3.
class DrainCheckTest : public testing::Test {
 protected:
  DrainCheckTest() {
    const proto::ClusterMap original = ModelCluster(3).get_map();
    *map.mutable_control_group() = original.control_group();
    *map.mutable_partitions() = original.partitions();
    *map.mutable_chunk_groups() = original.chunk_groups();
    for (const proto::GroupPlacement* group : protocol::list_groups(map))
      observation.groups[group->group()] = {.voters = {1, 2, 3}, .caught_up_servers = {1, 2, 3}};
  }

  void start_move(std::uint32_t source, std::uint32_t target) {
    proto::GroupMove move;
    move.set_remove_server(source);
    move.set_add_server(target);
    protocol::start_move(*map.mutable_chunk_groups(0), move);
  }

  // Drains `servers` in a copy of `map`, and returns the first refusal or "".
  [[nodiscard]] std::string drain_servers(std::initializer_list<std::uint32_t> servers) const {
    proto::ClusterMap next_map = map;
    for (const std::uint32_t server : servers) {
      proto::MembershipRequest request;
      request.set_drain_server(server);
      if (const auto refusal = apply_membership_change(next_map, observation, request))
        return refusal->reason;
    }
    return "";
  }

  proto::ClusterMap map = ModelCluster(5).get_map();
  ClusterObservation observation;
};

TEST_F(DrainCheckTest, CountsTheTargetOfAMoveAsAVoter) {
  EXPECT_EQ(drain_servers({1, 4}), "");
  start_move(3, 4);
  EXPECT_EQ(drain_servers({1, 5}), "");
  EXPECT_EQ(drain_servers({4, 5}), "");
  EXPECT_THAT(drain_servers({1, 4}), HasSubstr("because server 1 is down, drained"));
  EXPECT_THAT(drain_servers({4, 1}), HasSubstr("because server 4 is down, drained"));
  EXPECT_THAT(drain_servers({3, 4}), HasSubstr("because server 3 is down, drained"));
}

TEST_F(DrainCheckTest, CountsTheSourceOfAMoveThatCanBeCancelled) {
  start_move(3, 4);
  map.mutable_servers(2)->set_state(ServerInfo::DRAINED);
  for (const proto::GroupPlacement* group : protocol::list_groups(map))
    observation.groups[group->group()] = {.voters = {1, 2, 4}, .caught_up_servers = {1, 2, 4}};
  EXPECT_THAT(drain_servers({1}), HasSubstr("because server 3 is down, drained"));
}

// The groups of the full server refuse chunks with or without the drain.
TEST_F(DrainCheckTest, FullDiskOfAnotherServerDoesNotPreventADrain) {
  observation.servers[3].available_chunk_bytes = 0;
  EXPECT_EQ(drain_servers({1}), "");
}

TEST(RemovalTest, RefusesToLeaveTooFewFailureDomains) {
  EXPECT_THAT(ModelCluster(3).remove_server(1), HasSubstr("but 2 would remain"));
  ModelCluster cluster({"a", "b", "c", "c"});
  EXPECT_THAT(cluster.remove_server(1), HasSubstr("but 2 would remain"));
  EXPECT_EQ(cluster.remove_server(3), "");
  EXPECT_THAT(cluster.remove_server(4), HasSubstr("but 2 would remain"));
}

TEST(RemovalTest, TwoRemovalsCannotCountOnTheSameSpareServer) {
  ModelCluster cluster(3);
  cluster.are_moves_stalled = true;
  cluster.add_server();
  cluster.run_round();
  // The groups that the new server brought have no other spare server, so they are left out.
  proto::ClusterMap map = cluster.get_map();
  const proto::ClusterMap original = ModelCluster(3).get_map();
  *map.mutable_partitions() = original.partitions();
  *map.mutable_chunk_groups() = original.chunk_groups();
  ClusterObservation observation;
  for (const ServerInfo& server : map.servers())
    observation.servers[server.id()].is_reachable = true;
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    observation.groups[group->group()] = {.voters = {1, 2, 3}, .caught_up_servers = {1, 2, 3}};
  }
  const auto remove_server = [&](std::uint32_t server) {
    proto::MembershipRequest request;
    request.set_remove_server(server);
    return apply_membership_change(map, observation, request);
  };
  EXPECT_FALSE(remove_server(1));
  EXPECT_TRUE(remove_server(2));
}

TEST(RemovalTest, RefusesToLoseAMajorityButRemovesTheDeadServer) {
  ModelCluster cluster(5);
  cluster.stop_server(2);
  EXPECT_THAT(cluster.remove_server(1), HasSubstr("because server 2 is down"));
  EXPECT_EQ(cluster.remove_server(2), "");
  cluster.run_until_steady();
  EXPECT_TRUE(protocol::is_server_removed(cluster.get_map(), ServerId{2}));
  EXPECT_EQ(cluster.remove_server(2), "");
  EXPECT_EQ(cluster.drain_server(2), "server 2 was removed");
  EXPECT_EQ(cluster.remove_server(6), "there is no server 6");
  EXPECT_EQ(cluster.add_server(), 6);
}

TEST(RemovalTest, LastCopyIsMovedFromALiveServerAndNeverAbandoned) {
  ModelCluster cluster(3, 1);
  cluster.stop_server(1);
  EXPECT_THAT(cluster.remove_server(1), HasSubstr("the only copy"));
  EXPECT_EQ(cluster.remove_server(2), "");
  cluster.run_until_steady();
  EXPECT_TRUE(protocol::is_server_removed(cluster.get_map(), ServerId{2}));
  EXPECT_EQ(cluster.get_state(1), ServerInfo::ACTIVE);
}

TEST(RemovalTest, UndrainWithdrawsIt) {
  ModelCluster cluster(4);
  ASSERT_EQ(cluster.remove_server(4), "");
  cluster.run_round();
  ASSERT_EQ(cluster.undrain_server(4), "");
  cluster.run_until_steady();
  EXPECT_NEAR(cluster.count_replicas(4), 48, 5);
}

TEST(AdditionTest, IsIdempotentAndValidated) {
  ModelCluster cluster(3);
  proto::MembershipRequest request;
  request.mutable_add_server()->set_address("new:7700");
  EXPECT_EQ(cluster.change_membership(request), "");
  EXPECT_EQ(cluster.change_membership(request), "");
  EXPECT_EQ(cluster.get_map().servers_size(), 4);

  request.mutable_add_server()->set_failure_domain("rack");
  EXPECT_EQ(cluster.change_membership(request), "server 4 has the address new:7700");
  request.mutable_add_server()->set_address("new");
  EXPECT_THAT(cluster.change_membership(request), HasSubstr("expected HOST:PORT"));
  EXPECT_THAT(cluster.change_membership({}), HasSubstr("does not support"));
}

}  // namespace
}  // namespace tetherfs::control
