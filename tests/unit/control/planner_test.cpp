#include "control/placement/planner.h"

#include <algorithm>
#include <chrono>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

using namespace std::chrono_literals;
using proto::ServerInfo;
using testing::Each;
using testing::Pointee;
using testing::Property;

constexpr std::uint64_t kGibibyte = 1024 * kMebibyte;

// Returns the highest sum over a server's chunk replicas, relative to the mean.
double get_size_imbalance(ModelCluster& cluster) {
  std::map<std::uint32_t, double> sizes;
  double total = 0;
  for (const proto::GroupPlacement& group : cluster.get_map().chunk_groups()) {
    const auto size = static_cast<double>(kGibibyte + cluster.stored_bytes[group.group()]);
    for (const std::uint32_t server : group.servers()) sizes[server] += size;
    total += size * group.servers_size();
  }
  const auto largest =
      std::ranges::max_element(sizes, {}, [](const auto& entry) { return entry.second; });
  return largest->second * cluster.get_map().servers_size() / total;
}

std::vector<int> count_leaders(const ModelCluster& cluster) {
  std::vector<int> counts;
  for (const ServerInfo& server : cluster.get_map().servers()) {
    counts.push_back(static_cast<int>(
        std::ranges::count(cluster.get_map().partitions(), server.id(),
                           [](const proto::GroupPlacement& group) { return group.servers(0); })));
  }
  return counts;
}

void expect_fully_replicated(const ModelCluster& cluster) {
  const proto::ClusterMap& map = cluster.get_map();
  EXPECT_TRUE(cluster.list_moving_groups().empty());
  EXPECT_THAT(
      protocol::list_groups(map),
      Each(Pointee(Property(&proto::GroupPlacement::servers_size, map.policy().replica_count()))));
  for (const ServerInfo& server : map.servers()) {
    if (server.state() != ServerInfo::ACTIVE) EXPECT_EQ(cluster.count_replicas(server.id()), 0);
  }
}

// Stops `server` and runs the round that declares it lost.
void lose_server(ModelCluster& cluster, std::uint32_t server) {
  cluster.stop_server(server);
  cluster.run_round();
  cluster.run_round(60s);
}

TEST(PlannerTest, RebuildThatARepairReplacesStartsAgain) {
  ModelCluster cluster(4);
  cluster.run_until_steady();
  proto::ClusterMap map = cluster.get_map();
  const auto members = map.partitions(0).servers();
  ClusterObservation observation;
  for (const ServerInfo& server : map.servers())
    observation.servers[server.id()].is_reachable = true;
  GroupObservation& group = observation.groups[0];
  group.voters.assign(members.begin(), members.end());
  group.in_sync_servers = group.caught_up_servers = group.voters;
  group.digests = {
      .index = 9, .agreeing_servers = {members[1], members[2]}, .diverged_servers = {members[0]}};
  const auto plan_removal = [&] {
    map = plan_next_map(map, observation, cluster.options);
    return map.partitions(0).move().remove_server();
  };
  ASSERT_EQ(plan_removal(), members[0]);

  map.mutable_servers(static_cast<int>(members[2]) - 1)->set_state(ServerInfo::REMOVING);
  ASSERT_EQ(plan_removal(), members[2]);

  const proto::GroupMove repair = map.partitions(0).move();
  group.completed_move_version = repair.version();
  group.voters = {members[0], members[1], repair.add_server()};
  group.in_sync_servers = group.caught_up_servers = group.voters;
  group.digests.agreeing_servers = {members[1], repair.add_server()};
  EXPECT_EQ(plan_removal(), members[0]);
  EXPECT_EQ(map.partitions(0).divergence().replica_count(), 1);
}

TEST(PlannerTest, NewClusterMakesNoMoves) {
  for (const std::uint32_t replica_count : {3, 5}) {
    for (const std::size_t server_count : {1, 2, 3, 4, 5, 7, 14, 60}) {
      ModelCluster cluster(server_count, replica_count);
      cluster.run_until_steady();
      EXPECT_EQ(cluster.move_count + cluster.leader_change_count, 0) << server_count;
      EXPECT_EQ(cluster.get_map().partitions_size(), 8 * server_count);
    }
  }
}

TEST(PlannerTest, SingleServerGrowsToItsReplicaCount) {
  ModelCluster cluster(1, 5);
  for (int server_count = 2; server_count <= 5; ++server_count) {
    cluster.add_server();
    cluster.run_until_steady();
    EXPECT_THAT(protocol::list_groups(cluster.get_map()),
                Each(Pointee(Property(&proto::GroupPlacement::servers_size, server_count))));
  }
}

TEST(PlannerTest, JoiningServersGetNewGroupsAndAnEqualShare) {
  ModelCluster cluster(3);
  for (int index = 0; index < 6; ++index) cluster.add_server();
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_map().partitions_size(), 72);
  EXPECT_EQ(cluster.get_map().chunk_groups_size(), 72);
  EXPECT_THAT(count_leaders(cluster), Each(8));
  for (std::uint32_t server = 1; server <= 9; ++server)
    EXPECT_NEAR(cluster.count_replicas(server), 48, 5);
}

TEST(PlannerTest, ServerThatNeverAnswersGetsNothing) {
  ModelCluster cluster(3);
  cluster.stop_server(cluster.add_server());
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_state(4), ServerInfo::JOINING);
  EXPECT_EQ(cluster.get_map().partitions_size(), 24);
}

TEST(PlannerTest, ServerIsLostAfterTheTimeoutAndRejoinsWhenItReturns) {
  ModelCluster cluster(5);
  cluster.stop_server(2);
  cluster.run_round();
  cluster.run_round(59s);
  EXPECT_EQ(cluster.get_state(2), ServerInfo::ACTIVE);
  EXPECT_EQ(cluster.move_count, 0);
  cluster.run_round(1s);
  EXPECT_EQ(cluster.get_state(2), ServerInfo::LOST);
  cluster.run_until_steady();
  expect_fully_replicated(cluster);

  cluster.start_server(2);
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_state(2), ServerInfo::ACTIVE);
  EXPECT_NEAR(cluster.count_replicas(2), 48, 5);
  EXPECT_THAT(count_leaders(cluster), Each(testing::Ge(7)));
}

TEST(PlannerTest, ServerIsNotLostWithoutASpareFailureDomain) {
  ModelCluster cluster(make_domains(6, 3));
  cluster.stop_server(1);
  cluster.stop_server(4);
  cluster.run_until_steady();
  EXPECT_THAT(cluster.get_map().servers(), Each(Property(&ServerInfo::state, ServerInfo::ACTIVE)));
}

TEST(PlannerTest, NoServerIsLostWhileHalfAreUnreachable) {
  ModelCluster cluster(10);
  for (std::uint32_t server = 1; server <= 10; server += 2) cluster.stop_server(server);
  cluster.run_until_steady();
  EXPECT_THAT(cluster.get_map().servers(), Each(Property(&ServerInfo::state, ServerInfo::ACTIVE)));
}

TEST(PlannerTest, RepairIsParallelAndPutsMetadataFirst) {
  ModelCluster cluster(60);
  cluster.are_moves_stalled = true;
  const std::uint32_t server = cluster.get_map().control_group().servers(0);
  lose_server(cluster, server);
  EXPECT_FALSE(cluster.run_round()) << "the limits hold across rounds";

  EXPECT_EQ(cluster.get_map().control_group().move().remove_server(), server);
  std::set<std::uint32_t> metadata_targets;
  for (const proto::GroupPlacement* group : cluster.list_moving_groups()) {
    if (is_chunk_group(GroupId{group->group()})) {
      EXPECT_FALSE(metadata_targets.contains(group->move().add_server()));
    } else {
      metadata_targets.insert(group->move().add_server());
    }
  }
  EXPECT_GE(metadata_targets.size(), 6);
}

TEST(PlannerTest, RepairWhoseTargetDiesGetsAnother) {
  ModelCluster cluster(20, 5);
  cluster.are_moves_stalled = true;
  lose_server(cluster, 1);
  const std::uint32_t target = cluster.list_moving_groups().front()->move().add_server();
  cluster.stop_server(target);
  cluster.run_round();
  cluster.run_round(cluster.options.move_target_timeout);
  cluster.are_moves_stalled = false;
  while (cluster.run_round(0s)) {
  }
  EXPECT_EQ(cluster.get_state(target), ServerInfo::ACTIVE);
  EXPECT_EQ(cluster.count_replicas(1), 0);
}

TEST(PlannerTest, BalancingMoveWhoseTargetDiesIsCancelled) {
  ModelCluster cluster(4);
  lose_server(cluster, 4);
  cluster.run_until_steady();
  cluster.are_moves_stalled = true;
  cluster.start_server(4);
  cluster.run_until_steady();
  ASSERT_FALSE(cluster.list_moving_groups().empty());

  cluster.stop_server(4);
  cluster.are_moves_stalled = false;
  cluster.run_until_steady();
  expect_fully_replicated(cluster);
}

TEST(PlannerTest, ReplicasAreBalancedBySizeAndNoiseMovesNone) {
  ModelCluster cluster(12);
  const auto first_group = to_underlying(kFirstChunkGroup);
  for (std::uint32_t index = 0; index < 96; ++index)
    cluster.stored_bytes[first_group + index] = (index < 24 ? 100 : 20) * kGibibyte;
  ASSERT_GT(get_size_imbalance(cluster), 1.5);
  cluster.run_until_steady();
  EXPECT_LT(get_size_imbalance(cluster), 1.15);

  const auto sizes = cluster.stored_bytes;
  std::mt19937 random(1);
  const auto run_noisy_rounds = [&] {
    for (int round = 0; round < 100; ++round) {
      for (const auto& [group, size] : sizes)
        cluster.stored_bytes[group] = size + size / 1000 * (random() % 100);
      cluster.run_round(1min);
    }
  };
  run_noisy_rounds();
  const int move_count = cluster.move_count;
  run_noisy_rounds();
  EXPECT_EQ(cluster.move_count, move_count);
}

TEST(PlannerTest, RootOfALargeClusterChangesItsLeaderOnlyThroughAFailure) {
  ModelCluster cluster(12);
  const auto get_root_leader = [&] { return cluster.get_map().partitions(0).servers(0); };
  for (std::uint32_t group = 0; group < 4; ++group) cluster.request_rates[group] = 50'000;
  cluster.run_until_steady();
  ASSERT_EQ(get_root_leader(), 1);
  const std::uint32_t successor = cluster.get_map().partitions(0).servers(1);

  cluster.stop_server(1);
  cluster.run_until_steady();
  EXPECT_EQ(get_root_leader(), successor);

  cluster.start_server(1);
  cluster.run_until_steady();
  EXPECT_EQ(get_root_leader(), successor);
}

TEST(PlannerTest, LeadersAreBalancedByRequestRateAndDoNotFlap) {
  ModelCluster cluster(3);
  std::mt19937 random(1);
  const auto run_noisy_rounds = [&] {
    for (int round = 0; round < 600; ++round) {
      for (std::uint32_t group = 0; group < 6; ++group)
        cluster.request_rates[group] = static_cast<double>(25'000 + random() % 50'000);
      cluster.run_round();
    }
  };
  run_noisy_rounds();
  std::map<std::uint32_t, int> hot_leader_counts;
  for (int group = 0; group < 6; ++group)
    ++hot_leader_counts[cluster.get_map().partitions(group).servers(0)];
  EXPECT_THAT(hot_leader_counts, Each(testing::Pair(testing::_, 2)));

  const int leader_change_count = cluster.leader_change_count;
  run_noisy_rounds();
  EXPECT_EQ(cluster.leader_change_count, leader_change_count);
  EXPECT_EQ(cluster.move_count, 0);
}

TEST(PlannerTest, FeatureVersionRisesOnlyWhenEveryServerSupportsIt) {
  ModelCluster cluster(3);
  cluster.feature_versions[3] = protocol::kMinFeatureVersion;
  cluster.run_until_steady();
  cluster.feature_versions.clear();
  cluster.stop_server(1);
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_map().feature_version(), protocol::kMinFeatureVersion);
  cluster.start_server(1);
  cluster.run_round();
  EXPECT_EQ(cluster.get_map().feature_version(), protocol::kMaxFeatureVersion);

  cluster.feature_versions[cluster.add_server()] = protocol::kMinFeatureVersion;
  cluster.run_until_steady();
  EXPECT_EQ(cluster.get_state(4), ServerInfo::JOINING);
  EXPECT_EQ(cluster.get_map().feature_version(), protocol::kMaxFeatureVersion);
}

TEST(PlannerTest, ThousandServersConvergeAfterLossesAndJoins) {
  ModelCluster cluster(make_domains(990, 10));
  for (const std::string& domain : make_domains(10, 10)) cluster.add_server(domain);
  for (std::uint32_t server = 7; server < 990; server += 97) cluster.stop_server(server);
  EXPECT_LT(cluster.run_until_steady(), 30);
  expect_fully_replicated(cluster);
  EXPECT_LE(cluster.get_max_peer_count(), 2 * kMaxRingSpan);
  EXPECT_LT(get_size_imbalance(cluster), 1.2);
  // The lost servers held about 530 replicas.
  EXPECT_LT(cluster.move_count, 1000);
}

// Parameters: replica count, domain count or 0 for no domains, seed.
class RandomPlannerTest : public testing::TestWithParam<std::tuple<std::uint32_t, int, int>> {};

TEST_P(RandomPlannerTest, ConvergesAfterAnySequenceOfEvents) {
  const auto [replica_count, domain_count, seed] = GetParam();
  std::mt19937 random(seed);
  const int server_count = 12 + static_cast<int>(random() % 40);
  const std::vector<std::string> domains = domain_count == 0
                                               ? std::vector<std::string>(server_count)
                                               : make_domains(server_count, domain_count);
  ModelCluster cluster(domains, replica_count);
  for (const proto::GroupPlacement& group : cluster.get_map().chunk_groups())
    cluster.stored_bytes[group.group()] = random() % 20 * kGibibyte;

  for (int step = 0; step < 150; ++step) {
    const std::uint32_t server = 1 + random() % cluster.get_map().last_server_id();
    cluster.are_moves_stalled = random() % 2 == 0;
    switch (random() % 16) {
      case 0:
        cluster.add_server(domains[cluster.get_map().last_server_id() % std::max(domain_count, 1)]);
        break;
      case 1:
        cluster.remove_server(server);
        break;
      case 2:
        cluster.drain_server(server);
        break;
      case 3:
        cluster.undrain_server(server);
        break;
      case 4:
        cluster.stop_server(server);
        break;
      case 5:
      case 6:
      case 7:
        cluster.start_server(server);
        break;
      default:
        break;
    }
    cluster.run_round(std::chrono::seconds(random() % 20));
  }

  cluster.are_moves_stalled = false;
  for (std::uint32_t server = 1; server <= cluster.get_map().last_server_id(); ++server)
    cluster.start_server(server);
  cluster.run_until_steady();
  expect_fully_replicated(cluster);
  EXPECT_THAT(cluster.get_map().servers(), Each(Property(&ServerInfo::state, ServerInfo::ACTIVE)));
  // Random removals leave domains of unequal size, for which neither bound can always be met.
  if (domain_count != 0) return;
  EXPECT_LE(cluster.get_max_peer_count(), 2 * kMaxRingSpan);
  EXPECT_LT(get_size_imbalance(cluster), 1.3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPlannerTest,
                         testing::Combine(testing::Values(3, 5), testing::Values(0, 5, 8),
                                          testing::Range(0, 5)));

}  // namespace
}  // namespace tetherfs::control
