#include "metadata/scan/directory_graph.h"

#include <array>
#include <map>
#include <random>
#include <set>

#include <gtest/gtest.h>

#include "base/ids.h"

namespace tetherfs::metadata {
namespace {

using Parents = std::map<ObjectId, ObjectId>;

// Returns the top directory above `directory`, or the lowest id of the cycle above it.
ObjectId find_component(const Parents& parents, ObjectId directory) {
  ObjectId lowest_id{UINT64_MAX};
  for (std::size_t step = 0; step < 2 * parents.size(); ++step) {
    if (parents.contains(parents.at(directory))) directory = parents.at(directory);
    if (step >= parents.size()) lowest_id = std::min(lowest_id, directory);
  }
  return lowest_id;
}

TEST(DirectoryGraphTest, ContractedGraphsGiveOneDirectoryOfEachDetachedComponent) {
  constexpr std::uint32_t kPartitionCount = 2;
  for (int seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<ObjectId> ids = {kRootId};
    while (ids.size() < 20) {
      ids.push_back(
          make_object_id(static_cast<GroupId>(random() % kPartitionCount), 100 + ids.size()));
    }
    // The last id has no record, and the one before it no entry.
    Parents parents;
    std::array<DirectoryGraph, kPartitionCount> partitions;
    for (std::size_t index = 0; index + 1 < ids.size(); ++index) {
      partitions.at(to_underlying(get_partition(ids[index]))).add_directory(ids[index]);
      ObjectId& parent = parents[ids[index]];
      if (index == 0 || index + 2 == ids.size()) continue;
      parent = ids[random() % ids.size()];
      partitions.at(to_underlying(get_partition(parent))).add_link(ids[index], parent);
    }
    DirectoryGraph graph;
    for (DirectoryGraph& partition : partitions) {
      std::move(partition).contract_links(
          [&](ObjectId child, ObjectId ancestor) { graph.add_link(child, ancestor); });
    }

    std::multiset<ObjectId> components = {kRootId};
    const std::vector<ObjectId> detached = std::move(graph).find_detached_directories();
    for (const ObjectId directory : detached) components.insert(find_component(parents, directory));
    std::set<ObjectId> expected;
    for (const auto& [directory, parent] : parents)
      expected.insert(find_component(parents, directory));
    ASSERT_EQ(components, std::multiset(expected.begin(), expected.end())) << "seed " << seed;
  }
}

TEST(DirectoryGraphTest, LocalSubtreeContractsToOneLink) {
  DirectoryGraph graph;
  for (std::uint64_t id = 100; id < 200; ++id) {
    graph.add_directory(ObjectId{id});
    if (id > 100) graph.add_link(ObjectId{id}, ObjectId{id - 1});
  }
  Parents links;
  std::move(graph).contract_links(
      [&](ObjectId child, ObjectId ancestor) { links[child] = ancestor; });
  EXPECT_EQ(links, (Parents{{ObjectId{100}, ObjectId{}}}));
}

}  // namespace
}  // namespace tetherfs::metadata
