#include "control/cluster_health.h"

#include <gtest/gtest.h>

namespace tetherfs::control {
namespace {

GroupHealth make_leaderless_group(std::uint32_t id, int answering_replica_count = 3) {
  GroupHealth group{.answering_replica_count = answering_replica_count};
  group.placement.set_group(id);
  for (const std::uint32_t server : {1, 2, 3}) group.placement.add_servers(server);
  return group;
}

GroupHealth make_available_group(std::uint32_t id) {
  GroupHealth group = make_leaderless_group(id);
  *group.leader.emplace().mutable_membership()->mutable_voters() = group.placement.servers();
  group.caught_up_servers = {1, 2, 3};
  return group;
}

TEST(ClusterHealthTest, HandoversOfDifferentGroupsInTwoPollsAreNoOutage) {
  const ClusterHealth first{.groups = {make_leaderless_group(0), make_available_group(1)}};
  ClusterHealth second{.groups = {make_available_group(0), make_leaderless_group(1)}};
  ASSERT_TRUE(first.is_awaiting_election());

  second.keep_recent_leaders(first);

  EXPECT_TRUE(second.is_available());
  EXPECT_FALSE(second.is_awaiting_election());
}

TEST(ClusterHealthTest, GroupWithoutALeaderInBothPollsStaysUnavailable) {
  const ClusterHealth first{.groups = {make_leaderless_group(0), make_available_group(1)}};
  ClusterHealth second = first;

  second.keep_recent_leaders(first);

  EXPECT_FALSE(second.is_available());
}

TEST(ClusterHealthTest, LossOfAMajorityIsReportedAtOnce) {
  const ClusterHealth first{.groups = {make_available_group(0)}};
  ClusterHealth second{.groups = {make_leaderless_group(0, /*answering_replica_count=*/1)}};

  second.keep_recent_leaders(first);

  EXPECT_FALSE(second.is_available());
  EXPECT_FALSE(second.is_awaiting_election());
}

}  // namespace
}  // namespace tetherfs::control
