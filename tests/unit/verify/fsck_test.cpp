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

// The tree is /outer/inner/file, with a second name /link, spread over three partitions.
class FsckTest : public testing::Test {
 protected:
  FsckTest() { partitions_.add_name(kRootId, "link", file_); }

  FsckReport check_tree(const FsckOptions& options = {}) {
    proto::ClusterMap map;
    for (std::uint32_t index = 0; index < MockPartitions::kPartitionCount; ++index) {
      map.add_partitions();
    }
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

  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "fsck"};
  MockPartitions partitions_;
  const ObjectId outer_ = partitions_.create_object(kRootId, "outer", ObjectType::kDirectory, 1);
  const ObjectId inner_ = partitions_.create_object(outer_, "inner", ObjectType::kDirectory, 2);
  const ObjectId file_ = partitions_.create_object(inner_, "file", ObjectType::kFile, 1);
};

TEST_F(FsckTest, ConsistentTreeNeedsOneScanAndNoQuery) {
  partitions_.create_object(outer_, "removed", ObjectType::kDirectory, 0);
  partitions_.remove_name(outer_, "removed");
  std::uint32_t first_page_count = 0;
  partitions_.on_request = [&](const proto::Request& request) {
    first_page_count += request.scan().cursor().empty() ? 1 : 0;
    return request.has_scan();
  };
  const FsckReport report = check_tree();
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(first_page_count, MockPartitions::kPartitionCount);
  EXPECT_EQ(format_report(report),
            "objects: 5, directories: 4, entries: 4, orphans: 1, intents: 0\n");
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
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kWrongLinkCount, inner_)));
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
  partitions_.objects.at(file_).content_bytes = 1;
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kContentSizeMismatch, file_)));
}

TEST_F(FsckTest, FindsCycleOnce) {
  partitions_.create_object(inner_, "below", ObjectType::kDirectory, 0);
  partitions_.add_name(inner_, "outer", partitions_.remove_name(kRootId, "outer"));
  EXPECT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kUnreachableDirectory, inner_)));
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
          .size;
  }
  EXPECT_EQ(find_defects({.max_suspect_record_count = 10}).size(), kDefectCount);
}

TEST_F(FsckTest, IgnoresEntryThatOnlyAPendingTransactionKeeps) {
  partitions_.scanned_names[inner_] = "old name";
  const FsckReport report = check_tree();
  EXPECT_THAT(report.defects, IsEmpty());
  EXPECT_EQ(report.intent_count, 1);
}

TEST_F(FsckTest, ReportsOnlyTheRealDefectWhileDirectoriesKeepMoving) {
  const ObjectId damaged = partitions_.create_object(outer_, "damaged", ObjectType::kFile, 2);
  ++get_attributes(damaged).size;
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
    ASSERT_THAT(find_defects(), ElementsAre(Pair(DefectKind::kContentSizeMismatch, damaged)));
  }
}

TEST_F(FsckTest, FailureOfAnyRequestGivesUnavailableAndNoFalseDefect) {
  partitions_.objects.at(file_).content_bytes = 1;
  for (int failing_index = 0;; ++failing_index) {
    int request_count = 0;
    partitions_.on_request = [&](const proto::Request&) {
      return request_count++ != failing_index;
    };
    const FsckReport report = check_tree();
    if (request_count <= failing_index) break;
    EXPECT_EQ(report.unavailable_partitions.size(), 1);
    EXPECT_THAT(report.defects, IsEmpty());
    EXPECT_FALSE(report.is_consistent());
  }
}

}  // namespace
}  // namespace tetherfs::verify
