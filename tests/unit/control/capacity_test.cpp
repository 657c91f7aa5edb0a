#include <algorithm>
#include <cstdint>
#include <map>

#include <gtest/gtest.h>

#include "control/placement/topology.h"
#include "unit/control/model_cluster.h"

namespace tetherfs::control {
namespace {

constexpr std::uint64_t kTebibyte = std::uint64_t{1} << 40;

// Gives all chunk groups the same size, so that they take `fraction` of the capacity.
void fill_cluster(ModelCluster& cluster, double fraction) {
  double capacity = 0;
  for (const auto& [server, byte_count] : cluster.chunk_capacities)
    capacity += static_cast<double>(byte_count);
  for (const proto::GroupPlacement& group : cluster.get_map().chunk_groups()) {
    cluster.stored_bytes[group.group()] =
        static_cast<std::uint64_t>(fraction * capacity / 3 / cluster.get_map().chunk_groups_size());
  }
}

double get_max_utilization(const ModelCluster& cluster) {
  std::map<std::uint32_t, double> utilizations;
  double max_utilization = 0;
  for (const proto::GroupPlacement& group : cluster.get_map().chunk_groups()) {
    for (const std::uint32_t server : group.servers()) {
      utilizations[server] += static_cast<double>(cluster.stored_bytes.at(group.group())) /
                              static_cast<double>(cluster.chunk_capacities.at(server));
      max_utilization = std::max(max_utilization, utilizations[server]);
    }
  }
  return max_utilization;
}

TEST(CapacityTest, UnequalServersFillEqually) {
  ModelCluster cluster(6);
  for (std::uint32_t server = 1; server <= 6; ++server) {
    cluster.chunk_capacities[server] = (server <= 3 ? 100 : 300) * kTebibyte;
  }
  fill_cluster(cluster, 0.85);
  ASSERT_GT(get_max_utilization(cluster), 1.5);
  cluster.run_until_steady();
  EXPECT_LT(get_max_utilization(cluster), 0.95);
}

TEST(CapacityTest, CrowdedServersGiveReplicasToServersBeyondTheRingSpan) {
  ModelCluster cluster(60);
  for (int index = 0; index < 60; ++index) {
    cluster.chunk_capacities[cluster.get_map().ring(index)] = (index < 30 ? 100 : 300) * kTebibyte;
  }
  fill_cluster(cluster, 0.2);
  cluster.run_until_steady();
  EXPECT_LE(cluster.get_max_peer_count(), 2 * kMaxRingSpan);
  fill_cluster(cluster, 0.85);
  cluster.run_until_steady();
  EXPECT_LT(get_max_utilization(cluster), 0.95);
}

TEST(CapacityTest, ServerWithoutDisksGivesUpItsChunkGroups) {
  ModelCluster cluster(4);
  cluster.chunk_capacities = {{1, 1}, {2, kTebibyte}, {3, kTebibyte}, {4, kTebibyte}};
  cluster.run_until_steady();
  for (const proto::GroupPlacement& group : cluster.get_map().chunk_groups()) {
    EXPECT_EQ(std::ranges::count(group.servers(), 1), 0);
  }
  EXPECT_GT(cluster.count_replicas(1), 0);
}

}  // namespace
}  // namespace tetherfs::control
