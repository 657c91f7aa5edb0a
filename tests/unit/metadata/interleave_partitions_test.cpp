#include <set>

#include <gtest/gtest.h>

#include "metadata/leader/directory_placement.h"

namespace tetherfs::metadata {
namespace {

// Server `index + 1` leads `partition_counts[index]` consecutive partitions.
proto::ClusterMap make_cluster_map(const std::vector<int>& partition_counts) {
  proto::ClusterMap cluster_map;
  for (std::uint32_t index = 0; index < partition_counts.size(); ++index) {
    for (int count = 0; count < partition_counts[index]; ++count) {
      cluster_map.add_partitions()->add_servers(index + 1);
    }
  }
  return cluster_map;
}

TEST(InterleavePartitionsTest, VisitsEveryEventLoopBeforeItRepeatsOne) {
  const std::vector<GroupId> order = interleave_partitions(make_cluster_map({8, 8, 8}));
  for (std::size_t start = 0; start < 24; ++start) {
    std::set<std::pair<std::uint32_t, ShardIndex>> event_loops;
    for (std::size_t index = start; index < start + 12; ++index) {
      const GroupId partition = order.at(index % 24);
      event_loops.emplace(to_underlying(partition) / 8, get_shard(partition, 4));
    }
    EXPECT_EQ(event_loops.size(), 12) << "start " << start;
  }
}

TEST(InterleavePartitionsTest, ListsEachPartitionOnceIfLeadersAreUneven) {
  const std::vector<GroupId> order = interleave_partitions(make_cluster_map({1, 7, 0, 3}));
  EXPECT_EQ(order.size(), 11);
  EXPECT_EQ(std::set(order.begin(), order.end()).size(), 11);
}

}  // namespace
}  // namespace tetherfs::metadata
