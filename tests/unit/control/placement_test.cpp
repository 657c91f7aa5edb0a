#include "control/placement/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/ids.h"
#include "tetherfs/result.h"

namespace tetherfs::control {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Server i + 1 is in domains[i].
std::vector<proto::ServerInfo> make_servers(const std::vector<std::string>& domains) {
  std::vector<proto::ServerInfo> servers(domains.size());
  for (std::uint32_t index = 0; index < servers.size(); ++index) {
    servers[index].set_id(index + 1);
    servers[index].set_failure_domain(domains[index]);
  }
  return servers;
}

std::vector<proto::ServerInfo> make_servers_without_domains(std::size_t count) {
  return make_servers(std::vector<std::string>(count));
}

std::vector<proto::GroupPlacement> get_groups(const proto::ClusterMap& map) {
  std::vector<proto::GroupPlacement> groups(map.partitions().begin(), map.partitions().end());
  groups.push_back(map.control_group());
  return groups;
}

std::size_t get_max_peer_count(const proto::ClusterMap& map) {
  std::map<std::uint32_t, std::set<std::uint32_t>> neighbors;
  for (const proto::GroupPlacement& group : get_groups(map)) {
    for (const std::uint32_t server : group.servers()) {
      neighbors[server].insert(group.servers().begin(), group.servers().end());
    }
  }
  std::size_t max_count = 0;
  for (const auto& [server, members] : neighbors)
    max_count = std::max(max_count, members.size() - 1);
  return max_count;
}

// Returns, for each shard of each server, the number of partitions in which the server is among
// the first `member_count` members.
std::vector<int> count_per_shard(const proto::ClusterMap& map, std::uint32_t shard_count,
                                 int member_count) {
  std::vector<int> counts(std::size_t{shard_count} * map.servers().size());
  for (const proto::GroupPlacement& group : map.partitions()) {
    for (int index = 0; index < std::min(member_count, group.servers_size()); ++index) {
      ++counts[(group.servers(index) - 1) * shard_count +
               get_shard(GroupId{group.group()}, shard_count)];
    }
  }
  return counts;
}

int get_spread(const std::vector<int>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

void expect_distinct_domains(const proto::ClusterMap& map, std::size_t replica_count) {
  for (const proto::GroupPlacement& group : get_groups(map)) {
    std::set<std::string> domains;
    for (const std::uint32_t server : group.servers()) {
      domains.insert(map.servers(static_cast<int>(server) - 1).failure_domain());
    }
    ASSERT_EQ(group.servers_size(), replica_count);
    ASSERT_EQ(domains.size(), replica_count) << "group " << group.group();
  }
}

TEST(PlacementTest, PartitionsOfOneShardHaveDifferentSuccessors) {
  constexpr std::uint32_t kShardCount = 4;
  for (const std::uint32_t server_count : {3, 60}) {
    const proto::ClusterMap map =
        make_initial_map(make_servers_without_domains(server_count), 3,
                         get_default_partition_count(server_count, kShardCount), {});
    std::set<std::tuple<std::uint32_t, ShardIndex, std::uint32_t>> successions;
    for (const proto::GroupPlacement& group : map.partitions()) {
      successions.emplace(group.servers(0), get_shard(GroupId{group.group()}, kShardCount),
                          group.servers(1));
    }
    EXPECT_EQ(successions.size(), map.partitions_size());
  }
}

// Parameters: server count, replica count, shard count.
class DefaultPlacementTest
    : public testing::TestWithParam<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>> {};

TEST_P(DefaultPlacementTest, IsBalancedWithBoundedPeers) {
  const auto [server_count, replica_count, shard_count] = GetParam();
  const std::uint32_t partition_count = get_default_partition_count(server_count, shard_count);
  const proto::ClusterMap map = make_initial_map(make_servers_without_domains(server_count),
                                                 replica_count, partition_count, {});

  ASSERT_EQ(map.partitions_size(), partition_count);
  for (int index = 0; index < map.partitions_size(); ++index) {
    ASSERT_EQ(map.partitions(index).group(), index);
  }
  EXPECT_EQ(GroupId{map.control_group().group()}, kControlGroup);
  for (const proto::GroupPlacement& group : get_groups(map)) {
    const std::set<std::uint32_t> members(group.servers().begin(), group.servers().end());
    ASSERT_EQ(members.size(), std::min(replica_count, server_count));
    ASSERT_EQ(members.size(), group.servers_size());
  }
  const std::vector<int> leader_counts = count_per_shard(map, shard_count, 1);
  EXPECT_GE(std::ranges::min(leader_counts), 1);
  EXPECT_EQ(get_spread(leader_counts), 0);
  EXPECT_EQ(get_spread(count_per_shard(map, shard_count, static_cast<int>(replica_count))), 0);
  EXPECT_LE(get_max_peer_count(map), replica_count == 3 ? 8 : 12);
}

INSTANTIATE_TEST_SUITE_P(Sizes, DefaultPlacementTest,
                         testing::Combine(testing::Values(1, 2, 3, 5, 60, 1000),
                                          testing::Values(3, 5), testing::Values(1, 3, 16)));

TEST(PlacementTest, LeadersStayBalancedAtAnotherShardCount) {
  const proto::ClusterMap map =
      make_initial_map(make_servers_without_domains(6), 3, get_default_partition_count(6, 2), {});
  for (std::uint32_t shard_count = 1; shard_count <= 8; ++shard_count) {
    EXPECT_LE(get_spread(count_per_shard(map, shard_count, 1)), 1) << shard_count;
  }
}

TEST(PlacementTest, FewerPartitionsThanServersGetDistinctLeaders) {
  const proto::ClusterMap map = make_initial_map(make_servers_without_domains(10), 3, 4, {});
  EXPECT_EQ(map.partitions_size(), 4);
  EXPECT_EQ(std::ranges::max(count_per_shard(map, 1, 1)), 1);
}

TEST(PlacementTest, EveryServerLeadsAChunkGroup) {
  const proto::ClusterMap map = make_initial_map(make_servers_without_domains(10), 3, 4, {});
  std::set<std::uint32_t> leaders;
  std::uint32_t expected_group = to_underlying(kFirstChunkGroup);
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    EXPECT_EQ(group.group(), expected_group++);
    leaders.insert(group.servers(0));
  }
  EXPECT_EQ(leaders.size(), 10);
}

TEST(PlacementTest, EqualDomainsAreDistinctAndBalanced) {
  for (const auto& [domain_count, replica_count] : {std::pair{3, 3}, {4, 3}, {5, 5}, {6, 5}}) {
    std::vector<std::string> domains(60);
    for (int index = 0; index < 60; ++index)
      domains[index] = std::to_string(index * domain_count / 60);
    const proto::ClusterMap map = make_initial_map(make_servers(domains), replica_count, 480, {});
    expect_distinct_domains(map, replica_count);
    EXPECT_EQ(get_spread(count_per_shard(map, 4, replica_count)), 0);
    EXPECT_LE(get_max_peer_count(map), 12);
  }
}

TEST(PlacementTest, UnequalDomainsAreDistinct) {
  const auto servers =
      make_servers({"a", "a", "a", "a", "a", "a", "a", "b", "b", "b", "b", "b", "c"});
  expect_distinct_domains(make_initial_map(servers, 3, 100, {}), 3);
}

TEST(PlacementTest, RejectsImpossibleArguments) {
  const auto servers = make_servers({"a", "a", "b"});
  EXPECT_THAT([&] { (void)make_initial_map(servers, 3, 8, {}); },
              ThrowsMessage<SetupError>(HasSubstr("3 replicas need 3 failure domains")));
  EXPECT_THAT([&] { (void)make_initial_map(servers, 1, kMaxPartitionCount + 1, {}); },
              ThrowsMessage<SetupError>(HasSubstr("partition count")));
  EXPECT_THAT([&] { (void)make_initial_map({}, 3, 8, {}); },
              ThrowsMessage<SetupError>(HasSubstr("server count")));
  EXPECT_THAT([&] { (void)make_initial_map(std::vector{servers[0], servers[0]}, 1, 8, {}); },
              ThrowsMessage<SetupError>(HasSubstr("repeated")));
}

}  // namespace
}  // namespace tetherfs::control
