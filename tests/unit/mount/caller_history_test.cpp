#include "mount/cache/caller_history.h"

#include <sys/syscall.h>

#include <random>

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

constexpr fuse_ino_t kParent = 2;
constexpr fuse_ino_t kDirectory = 10;
const SystemCall kRename{.signature = 1, .number = SYS_renameat, .is_rename = true};
const SystemCall kRmdir{.signature = 3, .number = SYS_unlinkat};

class CallerHistoryTest : public testing::Test {
 protected:
  void start_call(const SystemCall& call) {
    caller.record_call(call, entries.allocate_sequence());
    caller.record_walk_step(entries.allocate_sequence());
  }
  void record_lookup(const NodeEntry& entry, fuse_ino_t directory, bool has_found_object = true) {
    caller.start_lookup(entry, entries.allocate_sequence());
    caller.finish_lookup(directory, has_found_object);
  }

  const NodeEntry source{kParent, "source"};
  const NodeEntry target{kParent, "target"};
  CachedEntries entries;
  CallerHistory caller;
};

TEST_F(CallerHistoryTest, OperandIsTheNodeWhoseTimeoutEndedDuringTheCall) {
  entries.add_record(kDirectory, {source});
  start_call(kRmdir);
  entries.end_timeout(kDirectory);
  EXPECT_EQ(caller.find_operand(entries, source).cached_node, kDirectory);
  entries.add_record(kDirectory + 1, {source});
  EXPECT_TRUE(caller.find_operand(entries, source).is_ambiguous);
}

TEST_F(CallerHistoryTest, SuccessorDoesNotGuessTheOperandOfAnInheritedCall) {
  entries.add_record(kDirectory, {source});
  EXPECT_TRUE(caller.find_operand(entries, source).is_ambiguous);
  record_lookup(target, /*directory=*/0, /*has_found_object=*/false);
  start_call(kRename);
  EXPECT_TRUE(caller.find_operand(entries, source).is_ambiguous);
}

TEST_F(CallerHistoryTest, LookupBeforeTheRootDoesNotMakeAnUnidentifiedOperandAmbiguous) {
  start_call(SystemCall{});
  record_lookup(source, /*directory=*/0, /*has_found_object=*/false);
  entries.add_record(kDirectory, {source});
  caller.record_walk_step(entries.allocate_sequence(), /*is_root=*/true);
  EXPECT_TRUE(caller.find_operand(entries, source).is_ambiguous);
  caller.discard_steps_before_root();
  EXPECT_EQ(caller.find_operand(entries, source).cached_node, kDirectory);
}

// rename(2) would return 0 without a RENAME, so two clients would both succeed.
TEST_F(CallerHistoryTest, TargetThatIsTheCachedSourceNeedsAnAlias) {
  entries.add_record(kDirectory, {source});
  start_call(kRename);
  entries.end_timeout(kDirectory);
  EXPECT_TRUE(caller.may_hold_source_at(entries, kDirectory));
  EXPECT_TRUE(caller.may_hold_source_at(entries, kParent));
  caller.record_walk_step(entries.allocate_sequence());
  EXPECT_FALSE(caller.may_hold_source_at(entries, kDirectory));
}

// The source was removed, and only then a file was created at the target.
TEST_F(CallerHistoryTest, FileAtTheTargetOfAnOutdatedSourceRestartsTheCall) {
  entries.add_record(kDirectory, {source});
  start_call(kRename);
  record_lookup(target, /*directory=*/0);
  EXPECT_FALSE(caller.may_have_outdated_source(entries, kParent));
  EXPECT_FALSE(caller.needs_get_attributes(entries, kParent));
  entries.end_timeout(kDirectory);
  EXPECT_TRUE(caller.may_have_outdated_source(entries, kParent));
  EXPECT_TRUE(caller.needs_get_attributes(entries, kParent));
}

TEST_F(CallerHistoryTest, RenameThatHasLookedUpItsSourceIsNotRestarted) {
  entries.add_record(kDirectory, {{kParent, "other"}});
  start_call(kRename);
  record_lookup(source, /*directory=*/0);
  entries.end_timeout(kDirectory);
  record_lookup(target, /*directory=*/0);
  EXPECT_FALSE(caller.may_have_outdated_source(entries, kParent));
}

// A model of fuse_dentry_revalidate for one entry. Between the steps of rmdir(2), other clients
// replace the directory, other threads look it up, and the daemon starts and cancels timeouts.
class RmdirModelTest : public CallerHistoryTest, public testing::WithParamInterface<bool> {
 protected:
  void run_other_threads(bool is_parent_locked) {
    while (random() % 2 == 0) {
      const auto action = random() % 4;
      if (action == 0) ++current_node_;
      if (action == 1 && !is_parent_locked) set_dentry(current_node_);
      if (action == 2 && dentry_ == current_node_) {
        entries.add_record(dentry_, {source});
        has_timeout_ = true;
      }
      if (action == 3) cancel_timeouts();
    }
  }

  // Returns the node that the kernel finds.
  fuse_ino_t resolve_entry() {
    if (has_timeout_) return dentry_;
    record_lookup(source, looked_up_node = current_node_);
    set_dentry(current_node_);
    return dentry_;
  }

  void cancel_timeouts() {
    for (const fuse_ino_t node : entries.list_nodes(source, 0)) entries.end_timeout(node);
    has_timeout_ = false;
  }

  std::mt19937 random{testing::UnitTest::GetInstance()->random_seed() + 1U};
  fuse_ino_t looked_up_node = 0;

 private:
  void set_dentry(fuse_ino_t node) {
    dentry_ = node;
    has_timeout_ = false;
  }

  fuse_ino_t current_node_ = kDirectory;
  fuse_ino_t dentry_ = 0;
  bool has_timeout_ = false;
};

INSTANTIATE_TEST_SUITE_P(CallIsIdentified, RmdirModelTest, testing::Bool());

TEST_P(RmdirModelTest, OperandIsExactOrAmbiguous) {
  int cached_count = 0;
  int ambiguous_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    run_other_threads(/*is_parent_locked=*/false);
    if (GetParam() || !caller.is_identified())
      caller.record_call(GetParam() ? kRmdir : SystemCall{}, entries.allocate_sequence());
    caller.record_walk_step(entries.allocate_sequence(), /*is_root=*/random() % 2 == 0);
    if (random() % 4 == 0) resolve_entry();  // The path passes through the operand.
    run_other_threads(/*is_parent_locked=*/false);
    const fuse_ino_t expected_node = resolve_entry();
    run_other_threads(/*is_parent_locked=*/true);
    if (random() % 4 == 0) continue;  // The kernel fails the call, and the next has its signature.
    caller.discard_steps_before_root();
    const CallerHistory::Operand operand = caller.find_operand(entries, source);
    ambiguous_count += operand.is_ambiguous ? 1 : 0;
    cached_count += operand.cached_node != 0 ? 1 : 0;
    const fuse_ino_t node = operand.cached_node != 0 ? operand.cached_node : looked_up_node;
    ASSERT_TRUE(operand.is_ambiguous || node == expected_node) << "round " << round;
    for (const fuse_ino_t other : entries.list_nodes(source, 0)) entries.remove_record(other);
    cancel_timeouts();
    caller.finish_call(entries.allocate_sequence());
  }
  EXPECT_GT(cached_count, 0);
  EXPECT_GT(ambiguous_count, 0);
}

}  // namespace
}  // namespace tetherfs::mount
