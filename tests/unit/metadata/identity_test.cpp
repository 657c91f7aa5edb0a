#include <set>

#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

class IdentityTest : public PartitionTest {
 protected:
  static constexpr unsigned kNumberBits = 4;
  static constexpr int kNumberCount = 1 << kNumberBits;

  IdentityTest() : PartitionTest(kNumberBits) {}

  void report_open(ObjectId object) {
    proto::Request request;
    request.mutable_report_open()->add_objects(to_underlying(object));
    ASSERT_TRUE(send(request));
  }

  void change_leaders_for(runtime::Duration duration) {
    constexpr runtime::Duration kTermDuration = runtime::Duration(kOrphanGrace) / 3;
    for (runtime::Duration elapsed{}; elapsed < duration; elapsed += kTermDuration) {
      replicas_[0].fail_over();
      run_for(kTermDuration);
    }
  }
};

TEST_F(IdentityTest, RecycledNumberNeverMatchesAnOldId) {
  std::set<ObjectId> deleted;
  for (int round = 0; round < 4 * kNumberCount; ++round) {
    const ObjectId file = create(make_create(kRootId, "file", "content"));
    for (const ObjectId old_id : deleted) {
      ASSERT_TRUE(get_attributes(old_id, Via::kDescriptor).has_error(Error::kStale));
    }
    ASSERT_TRUE(send(make_remove(kRootId, "file")));
    ASSERT_TRUE(deleted.insert(file).second);
    run_for(2 * kOrphanGrace);
  }
}

TEST_F(IdentityTest, EveryRecycledNumberIsCountedAcrossElections) {
  std::set<std::uint64_t> numbers;
  std::uint64_t recycled_count = 0;
  for (int round = 0; round < 2 * kNumberCount; ++round) {
    replicas_[0].fail_over();
    const ObjectId file = create(make_create(kRootId, "file"));
    recycled_count += numbers.insert(to_underlying(file) % kNumberCount).second ? 0 : 1;
    ASSERT_EQ(get_counter("numbers_recycled"), recycled_count);
    ASSERT_TRUE(send(make_remove(kRootId, "file")));
    run_for(2 * kOrphanGrace);
  }

  const Call& pending = start(make_create(kRootId, "file"));
  run_for(runtime::Duration(FakeReplica::kRoundTrip) / 2);
  replicas_[0].step_down();
  ASSERT_TRUE(wait_for(pending));
  EXPECT_EQ(get_counter("numbers_recycled"), recycled_count + 1);
}

// The handle-storm benchmark relies on these counters to show that it caused no path lookup.
TEST_F(IdentityTest, OnlyNamesAndPathsCountAsPathLookups) {
  const ObjectId file = create(make_create(kRootId, "file"));
  ASSERT_TRUE(get_attributes(file));
  EXPECT_EQ(get_counter("name_lookups"), 0);
  EXPECT_EQ(get_counter("parent_link_reads"), 0);

  ASSERT_TRUE(lookup(kRootId, "file"));
  EXPECT_EQ(get_counter("name_lookups"), 1);
  ASSERT_TRUE(resolve_path(file));
  EXPECT_GT(get_counter("parent_link_reads"), 0);
}

TEST_F(IdentityTest, FullPartitionRefusesToAllocate) {
  for (int index = 1; index < kNumberCount; ++index) {
    create(make_create(kRootId, std::to_string(index)));
  }
  EXPECT_TRUE(send(make_create(kRootId, "extra")).has_error(Error::kNoSpace));
  ASSERT_TRUE(send(make_remove(kRootId, "7")));
  run_for(2 * kOrphanGrace);
  EXPECT_TRUE(send(make_create(kRootId, "extra")));
}

TEST_F(IdentityTest, OrphanIsStaleByHandleAndLivesWhileItIsReported) {
  const ObjectId file = create(make_create(kRootId, "file"));
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  EXPECT_TRUE(get_attributes(file).has_error(Error::kStale));
  EXPECT_TRUE(resolve_path(file).has_error(Error::kStale));
  for (int round = 0; round < 10; ++round) {
    run_for(kOrphanGrace / 2);
    report_open(file);
  }
  EXPECT_EQ(get_attributes(file, Via::kDescriptor).value().link_count, 0);
  run_for(4 * kOrphanGrace);
  EXPECT_TRUE(get_attributes(file, Via::kDescriptor).has_error(Error::kStale));
}

TEST_F(IdentityTest, ReportsOfNonexistentObjectsDoNotDisplaceAnOpenOrphan) {
  const ObjectId file = create(make_create(kRootId, "file"));
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  for (int round = 0; round < 10; ++round) {
    run_for(kOrphanGrace / 2);
    for (std::uint64_t offset = 1; offset <= 8; ++offset) {
      report_open(ObjectId{to_underlying(file) + offset});
    }
    report_open(file);
  }
  EXPECT_TRUE(get_attributes(file, Via::kDescriptor));
}

TEST_F(IdentityTest, OrphanIsFreedAlthoughLeadersKeepChanging) {
  // The second file becomes an orphan while the first one's cohort is waiting.
  std::vector<ObjectId> files;
  for (const char* name : {"first", "second"}) {
    files.push_back(create(make_create(kRootId, name)));
    ASSERT_TRUE(send(make_remove(kRootId, name)));
    change_leaders_for(kOrphanGrace);
  }
  EXPECT_TRUE(get_attributes(files[1], Via::kDescriptor));
  change_leaders_for(6 * kOrphanGrace);
  for (const ObjectId file : files) {
    EXPECT_TRUE(get_attributes(file, Via::kDescriptor).has_error(Error::kStale));
  }
}

TEST_F(IdentityTest, ReportToOneLeaderProtectsAnOrphanUnderItsSuccessors) {
  const ObjectId open_file = create(make_create(kRootId, "open"));
  const ObjectId closed_file = create(make_create(kRootId, "closed"));
  ASSERT_TRUE(send(make_remove(kRootId, "open")));
  ASSERT_TRUE(send(make_remove(kRootId, "closed")));
  for (int round = 0; round < 10; ++round) {
    change_leaders_for(kOrphanGrace);
    report_open(open_file);  // Its leader is replaced at once.
  }
  EXPECT_TRUE(get_attributes(open_file, Via::kDescriptor));
  EXPECT_TRUE(get_attributes(closed_file, Via::kDescriptor).has_error(Error::kStale));
  change_leaders_for(7 * kOrphanGrace);
  EXPECT_TRUE(get_attributes(open_file, Via::kDescriptor).has_error(Error::kStale));
}

TEST_F(IdentityTest, NewLeaderWaitsAWholeGracePeriod) {
  const ObjectId file = create(make_create(kRootId, "file"));
  ASSERT_TRUE(send(make_remove(kRootId, "file")));
  run_for(kOrphanGrace * 9 / 10);
  replicas_[0].fail_over();
  run_for(kOrphanGrace * 9 / 10);
  EXPECT_TRUE(get_attributes(file, Via::kDescriptor));
}

}  // namespace
}  // namespace tetherfs::metadata
