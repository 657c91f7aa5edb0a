#include "verify/fsck.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/runtime/process.h"
#include "unit/verify/mock_partitions.h"

namespace tetherfs::verify {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

// The tree is /outer/inner/file, with a second name /link, spread over three partitions. The file
// has three chunks.
class FsckTest : public testing::Test {
 protected:
  FsckTest() {
    partitions_.add_name(kRootId, "link", file_);
    partitions_.replace_chunks(file_, {100, 200, 300});
  }

  FsckReport check_tree(const FsckOptions& options = {}) {
    proto::ClusterMap map;
    for (std::uint32_t index = 0; index < MockPartitions::kPartitionCount; ++index) {
      map.add_partitions();
    }
    while (std::cmp_less(map.chunk_groups_size(), MockPartitions::kChunkGroupCount))
      map.add_chunk_groups();
    return simulation_.run_task(run_fsck(process_.get_loop(), partitions_, map, options));
  }

  std::vector<std::pair<DefectKind, ObjectId>> find_defects(const FsckOptions& options = {}) {
    std::vector<std::pair<DefectKind, ObjectId>> defects;
    for (const Defect& defect : check_tree(options).defects) {
      defects.emplace_back(defect.kind, defect.object);
    }
    return defects;
  }

  Attributes& get_attributes(ObjectId id) { return partitions_.objects.at(id).attributes; }

  proto::Extent& get_extent(std::uint64_t end_offset) {
    return *partitions_.objects.at(file_).extents.at(end_offset).mutable_extent();
  }

  void modify_before_each_request(ObjectId directory) {
    partitions_.on_request = [this, directory](const proto::Request& /*request*/) {
      get_attributes(directory).change_time += runtime::Duration(1);
      return true;
    };
  }

  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "fsck"};
  MockPartitions partitions_;
  const ObjectId outer_ = partitions_.create_object(kRootId, "outer", ObjectType::kDirectory, 1);
  const ObjectId inner_ = partitions_.create_object(outer_, "inner", ObjectType::kDirectory, 2);
  const ObjectId file_ = partitions_.create_object(inner_, "file", ObjectType::kFile, 1);
};

TEST_F(FsckTest, UnsealedObjectInASealedDirectoryIsADefect) {
  get_attributes(outer_).is_sealed = true;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kUnsealedEntry, inner_)));
}

TEST_F(FsckTest, ConsistentTreeNeedsOneScanAndNoQuery) {
  partitions_.create_object(outer_, "removed", ObjectType::kDirectory, 0);
  partitions_.remove_name(outer_, "removed");
  std::uint32_t first_page_count = 0;
  partitions_.on_request = [&](const proto::Request& request) {
    first_page_count += request.has_scan() && request.scan().cursor().empty() ? 1 : 0;
    return !request.has_query();
  };
  const FsckReport report = check_tree();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(first_page_count, MockPartitions::kPartitionCount);
  EXPECT_EQ(format_report(report),
            "objects: 5, directories: 4, entries: 4, orphans: 1, intents: 0\n"
            "allocated bytes: 600, chunks: 3, chunk bytes: 600, unreferenced chunks: 0\n");
}

TEST_F(FsckTest, FindsDanglingEntryAndEscapesItsName) {
  const ObjectId id = partitions_.create_object(outer_, "a\n\xff", ObjectType::kFile, 0);
  partitions_.objects.erase(id);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kDanglingEntry, id)));
  EXPECT_THAT(format_report(check_tree()), HasSubstr(R"("a\n\xff")"));
}

TEST_F(FsckTest, FindsEntryThatNamesNoPartition) {
  const ObjectId invalid{~std::uint64_t{0}};
  partitions_.entries[inner_][0].id = invalid;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kLinkMismatch, file_),
                                          Pair(DefectKind::kDanglingEntry, invalid)));
}

TEST_F(FsckTest, FindsEntryAndLinkThatDisagree) {
  partitions_.entries[inner_][0].name = "other";
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kLinkMismatch, file_),
                                          Pair(DefectKind::kLinkMismatch, file_)));
}

TEST_F(FsckTest, FindsWrongType) {
  partitions_.entries[inner_][0].type = ObjectType::kSymlink;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongType, file_)));
}

TEST_F(FsckTest, FindsWrongLinkCountOfFileAndDirectory) {
  --get_attributes(file_).link_count;
  ++get_attributes(outer_).link_count;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongLinkCount, outer_),
                                          Pair(DefectKind::kWrongLinkCount, file_)));
}

TEST_F(FsckTest, FindsDirectoryWithTwoNames) {
  partitions_.add_name(kRootId, "second", inner_);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongLinkCount, inner_),
                                          Pair(DefectKind::kAliasedDirectory, inner_),
                                          Pair(DefectKind::kAliasedDirectory, inner_)));
}

TEST_F(FsckTest, FindsWrongDirectorySize) {
  ++get_attributes(inner_).size;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongDirectorySize, inner_)));
}

TEST_F(FsckTest, FindsCookiesOutOfOrderOrRange) {
  std::ranges::reverse(partitions_.entries[kRootId]);
  partitions_.entries[inner_][0].cookie = 2;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongCookieOrder, kRootId),
                                          Pair(DefectKind::kWrongCookieOrder, inner_)));
}

TEST_F(FsckTest, FindsContentSizeMismatch) {
  ++get_attributes(file_).allocated_bytes;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kContentSizeMismatch, file_)));
}

TEST_F(FsckTest, FindsOverlappingExtentsOnDifferentPages) {
  get_extent(300).set_offset(99);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kInvalidExtent, file_)));
}

TEST_F(FsckTest, AcceptsExtentBeyondTheSizeOnlyIfMarkedAsDead) {
  --get_attributes(file_).size;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kInvalidExtent, file_)));
  partitions_.objects.at(file_).has_dead_extents = true;
  EXPECT_THAT(find_defects(), IsEmpty());
}

TEST_F(FsckTest, FindsExtentThatExceedsItsChunk) {
  get_extent(300).mutable_slice()->set_offset(1);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kInvalidExtent, file_)));
}

TEST_F(FsckTest, FindsWrongAndAbsentChunkUse) {
  auto& uses = partitions_.objects.at(file_).chunk_uses;
  uses.back().set_referenced_bytes(1);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongChunkUse, file_)));
  uses.pop_back();
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongChunkUse, file_)));
}

TEST_F(FsckTest, FindsMissingChunkOfAFileThatKeepsChanging) {
  partitions_.chunks.erase(partitions_.chunks.begin());
  partitions_.on_request = [&](const proto::Request& /*request*/) {
    partitions_.add_name(kRootId, "link", partitions_.remove_name(kRootId, "link"));
    return true;
  };
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kMissingChunk, file_)));
}

TEST_F(FsckTest, FindsChunkOfAGroupThatDoesNotExist) {
  get_extent(600).mutable_slice()->mutable_chunk()->mutable_id()->set_group(1);
  partitions_.objects.at(file_).chunk_uses.back().mutable_chunk()->set_group(1);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kMissingChunk, file_)));
}

TEST_F(FsckTest, FindsChunksWithAnotherOwnerOrLength) {
  partitions_.chunks.begin()->second.set_owner(to_underlying(outer_));
  partitions_.chunks.rbegin()->second.set_length(301);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kChunkMismatch, file_),
                                          Pair(DefectKind::kChunkMismatch, file_)));
}

TEST_F(FsckTest, CountsUnreferencedChunkWithoutADefect) {
  partitions_.chunks[0].set_length(50);
  const FsckReport report = check_tree();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(report.chunk_bytes, 650);
  EXPECT_EQ(report.get_unreferenced_chunk_count(), 1);
}

TEST_F(FsckTest, ReportsNoDefectWhileCompactionReplacesExtentsBetweenPages) {
  simulation::Random& random = simulation_.get_random();
  partitions_.on_request = [&](const proto::Request& /*request*/) {
    const auto length = random.generate_between<std::uint32_t>(1, 299);
    if (random.generate_bool(0.3)) partitions_.replace_chunks(file_, {length, 300, 300 - length});
    return true;
  };
  std::uint64_t changed_count = 0;
  for (int run = 0; run < 50; ++run) {
    const FsckReport report = check_tree();
    ASSERT_TRUE(report.is_consistent()) << format_report(report);
    changed_count += report.changed_count;
  }
  EXPECT_GT(changed_count, 0);
}

TEST_F(FsckTest, FindsCycleOnce) {
  partitions_.create_object(inner_, "below", ObjectType::kDirectory, 0);
  partitions_.add_name(inner_, "outer", partitions_.remove_name(kRootId, "outer"));
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kUnreachableDirectory, inner_)));
}

TEST_F(FsckTest, FindsCycleWhoseDirectoryKeepsChanging) {
  partitions_.add_name(inner_, "outer", partitions_.remove_name(kRootId, "outer"));
  modify_before_each_request(outer_);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kUnreachableDirectory, outer_)));
  partitions_.reports_link_version = false;
  EXPECT_FALSE(check_tree().is_consistent());
  modify_before_each_request(kRootId);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kUnreachableDirectory, outer_)));
}

TEST_F(FsckTest, FindsReachableCycleWhoseDirectoryKeepsChanging) {
  partitions_.add_name(inner_, "outer", outer_);
  partitions_.objects.at(outer_).links.erase({inner_, "outer"});
  modify_before_each_request(outer_);
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kLinkMismatch, outer_)));
}

TEST_F(FsckTest, CycleWhoseDirectoryIsRenamedContinuouslyIsNotConsistent) {
  partitions_.add_name(inner_, "outer", partitions_.remove_name(kRootId, "outer"));
  partitions_.on_request = [&](const proto::Request& /*request*/) {
    partitions_.add_name(inner_, "outer", partitions_.remove_name(inner_, "outer"));
    return true;
  };
  const FsckReport report = check_tree();
  EXPECT_FALSE(report.is_consistent());
  EXPECT_THAT(format_report(report), HasSubstr("appear to be unreachable"));
}

TEST_F(FsckTest, FindsSubtreeBelowRemovedDirectory) {
  partitions_.remove_name(kRootId, "outer");
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kEntryInRemovedDirectory, outer_),
                                          Pair(DefectKind::kUnreachableDirectory, inner_)));
}

TEST_F(FsckTest, FindsMissingRootOfEmptyTree) {
  partitions_.objects.clear();
  partitions_.entries.clear();
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kMissingRoot, kRootId)));
}

TEST_F(FsckTest, FindsEveryDefectWhenSuspectsExceedTheMemoryLimit) {
  constexpr std::size_t kDefectCount = 10;
  for (std::size_t index = 0; index < kDefectCount; ++index) {
    ++get_attributes(partitions_.create_object(outer_, std::to_string(index), ObjectType::kFile, 0))
          .allocated_bytes;
  }
  EXPECT_EQ(find_defects({.max_suspect_count = 3}).size(), kDefectCount);
}

TEST_F(FsckTest, IgnoresEntryThatOnlyAPendingTransactionKeeps) {
  partitions_.scanned_names[inner_] = "old name";
  const FsckReport report = check_tree();
  EXPECT_THAT(report.defects, IsEmpty());
  EXPECT_EQ(report.intent_count, 1);
}

TEST_F(FsckTest, ReportsOnlyTheRealDefectWhileDirectoriesKeepMoving) {
  const ObjectId corrupt = partitions_.create_object(outer_, "damaged", ObjectType::kFile, 2);
  ++get_attributes(corrupt).allocated_bytes;
  // Alternates between /outer/inner and /inner/outer, which a scan can see as a cycle.
  std::pair upper(outer_, "outer");
  std::pair lower(inner_, "inner");
  partitions_.on_request = [&](const proto::Request& /*request*/) {
    if (!simulation_.get_random().generate_bool(0.2)) return true;
    partitions_.add_name(kRootId, lower.second, partitions_.remove_name(upper.first, lower.second));
    partitions_.add_name(lower.first, upper.second, partitions_.remove_name(kRootId, upper.second));
    std::swap(upper, lower);
    return true;
  };
  for (int run = 0; run < 50; ++run) {
    ASSERT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kContentSizeMismatch, corrupt)));
  }
}

TEST_F(FsckTest, FailureOfAnyRequestGivesUnavailableAndNoFalseDefect) {
  ++get_attributes(file_).allocated_bytes;
  for (int failing_index = 0;; ++failing_index) {
    int request_count = 0;
    partitions_.on_request = [&](const proto::Request&) {
      return request_count++ != failing_index;
    };
    const FsckReport report = check_tree();
    if (request_count <= failing_index) break;
    EXPECT_EQ(report.unavailable_groups.size(), 1);
    EXPECT_THAT(report.defects, IsEmpty());
    EXPECT_FALSE(report.is_consistent());
  }
}

}  // namespace
}  // namespace tetherfs::verify
