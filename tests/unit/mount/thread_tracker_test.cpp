#include "mount/threads/thread_tracker.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace tetherfs::mount {
namespace {

constexpr pid_t kThread = 100;
constexpr ObjectId kFile{7};
constexpr ObjectId kOtherFile{8};

class ThreadTrackerTest : public testing::Test {
 protected:
  bool needs_alias(std::string_view name, ObjectId object, pid_t thread = kThread,
                   ObjectId directory = kRootId) {
    const fuse_ino_t node = to_underlying(object);
    const bool is_source_node = tracker.start_lookup(thread, directory, name) == node;
    tracker.record_lookup(thread, object, is_source_node ? ~node : node);
    return is_source_node;
  }

  bool is_orphan_refused() { return tracker.record_open(kThread, kFile, /*is_orphan=*/true); }

  bool is_orphan_refused_after_lookup() {
    tracker.record_get_attributes(kThread);
    EXPECT_FALSE(needs_alias("f", kFile));
    return is_orphan_refused();
  }

  ThreadTracker tracker;
};

TEST_F(ThreadTrackerTest, RenameTargetWithTheSourceObjectIsAnAliasInEachLookup) {
  EXPECT_FALSE(needs_alias("source", kOtherFile));
  EXPECT_FALSE(needs_alias("source", kFile));
  EXPECT_FALSE(needs_alias("target", kOtherFile));
  EXPECT_TRUE(needs_alias("target", kFile));
  EXPECT_TRUE(needs_alias("target", kFile));
}

TEST_F(ThreadTrackerTest, SameNameInAnotherDirectoryIsARenameTarget) {
  EXPECT_FALSE(needs_alias("job", kFile));
  EXPECT_TRUE(needs_alias("job", kFile, kThread, ObjectId{2}));
}

TEST_F(ThreadTrackerTest, RenameTargetIsAnAliasWithoutAnyGetattr) {
  EXPECT_FALSE(needs_alias("directory", kOtherFile));
  EXPECT_FALSE(needs_alias("source", kFile));
  EXPECT_TRUE(needs_alias("target", kFile));
}

TEST_F(ThreadTrackerTest, SeparatePathWalksAndThreadsGetNoAlias) {
  EXPECT_FALSE(needs_alias("source", kFile));
  EXPECT_FALSE(needs_alias("target", kFile, kThread + 1));
  tracker.record_get_attributes(kThread);
  EXPECT_FALSE(needs_alias("target", kFile));
}

TEST_F(ThreadTrackerTest, OpenByPathReachesAnOrphanOnItsSecondAttempt) {
  EXPECT_TRUE(is_orphan_refused_after_lookup());
  EXPECT_FALSE(is_orphan_refused_after_lookup());
}

TEST_F(ThreadTrackerTest, OpenByHandleNeverReachesAnOrphan) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(is_orphan_refused_after_lookup());
    EXPECT_TRUE(is_orphan_refused());
  }
}

TEST_F(ThreadTrackerTest, ForgetsThreadsThatHaveExited) {
  constexpr pid_t kAboveMaxPid = 1 << 23;
  for (pid_t index = 0; index < 100'000; ++index)
    tracker.record_get_attributes(kAboveMaxPid + index);
  EXPECT_LE(tracker.get_thread_count(), 1024);
}

}  // namespace
}  // namespace tetherfs::mount
