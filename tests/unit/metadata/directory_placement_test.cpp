#include <algorithm>
#include <map>
#include <set>

#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class DirectoryPlacementTest : public PartitionTest {
 protected:
  static constexpr GroupId kBusyPartition{2};

  // The partitions share a shard, so the request in progress tells whose utilization is read.
  DirectoryPlacementTest() {
    get_utilization_percent_ = [this] {
      if (delivered_requests_.empty()) return other_percent_;
      return GroupId{delivered_requests_.back().group()} == kBusyPartition ? busy_percent_
                                                                           : other_percent_;
    };
  }

  // Returns the partitions of `count` new directories in `parent`.
  std::multiset<GroupId> place_directories(ObjectId parent, int count) {
    std::multiset<GroupId> partitions;
    for (; count > 0; --count) {
      proto::Request request = make_mkdir(parent, std::to_string(++directory_count_), 0);
      request.mutable_mutation()->mutable_create()->clear_partition();
      partitions.insert(get_partition(create(std::move(request))));
    }
    return partitions;
  }

  // Renames a file from `source` to `target` and back for 3 s, and then creates directories.
  std::multiset<GroupId> place_after_renames(ObjectId source, ObjectId target) {
    const ObjectId file = create(make_create(source, "temporary"));
    for (int count = 0; count < 300; ++count) {
      EXPECT_TRUE(send(make_rename(source, "temporary", target, "final")));
      EXPECT_TRUE(send(make_rename(target, "final", source, "temporary")));
      run_for(10ms);
    }
    EXPECT_EQ(lookup(source, "temporary").value(), file);
    EXPECT_TRUE(send(make_remove(source, "temporary")));
    std::multiset<GroupId> partitions;
    for (int count = 0; count < 3; ++count) {
      partitions.merge(place_directories(source, 3));
      run_for(300ms);
    }
    return partitions;
  }

  ObjectId create_deep_directory() {
    const ObjectId top = create(make_mkdir(kRootId, std::to_string(++directory_count_), 2));
    return create(make_mkdir(top, "run", 2));
  }

  std::uint32_t busy_percent_ = 90;
  std::uint32_t other_percent_ = 30;
  int directory_count_ = 0;
};

TEST_F(DirectoryPlacementTest, SpreadSkipsAMuchBusierPartition) {
  const std::multiset<GroupId> partitions = place_directories(kRootId, 12);
  EXPECT_EQ(partitions.count(kBusyPartition), 0);
  EXPECT_EQ(partitions.count(GroupId{3}), 4);
  busy_percent_ = 45;
  run_for(3s);
  EXPECT_EQ(place_directories(kRootId, 12).count(kBusyPartition), 3);
}

TEST_F(DirectoryPlacementTest, SpreadSkipsNothingIfAllPartitionsAreBusy) {
  other_percent_ = 80;
  EXPECT_EQ(place_directories(kRootId, 12).count(kBusyPartition), 3);
}

TEST_F(DirectoryPlacementTest, BurstOfDirectoriesSharesOneSampleOfEachPartition) {
  place_directories(kRootId, 12);
  EXPECT_EQ(std::ranges::count_if(delivered_requests_, &proto::Request::has_get_load),
            kPartitionCount);
}

TEST_F(DirectoryPlacementTest, OverloadedPartitionSpillsOnlyIfItsRenamesStayInTheirDirectory) {
  const ObjectId first = create_deep_directory();
  const ObjectId second = create_deep_directory();
  EXPECT_EQ(place_after_renames(first, second).count(kBusyPartition), 9);
  place_after_renames(first, first);
  EXPECT_LT(place_after_renames(first, first).count(kBusyPartition), 9);
  busy_percent_ = 65;
  EXPECT_EQ(place_after_renames(first, first).count(kBusyPartition), 9);
}

}  // namespace
}  // namespace tetherfs::metadata
