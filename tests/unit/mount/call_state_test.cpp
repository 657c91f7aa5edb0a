#include "mount/tree/call_state.h"

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

using enum CallState::Phase;

constexpr fuse_ino_t kJob = 2;
constexpr fuse_ino_t kOldParent = 3;

class CallStateTest : public testing::Test {
 protected:
  void look_up(fuse_ino_t parent, const char* name) {
    ASSERT_TRUE(call.start_lookup({parent, name}));
    call.finish_lookup(/*directory=*/0, /*invalidated_node=*/0);
  }

  // The lookups of rename("a", "../b"), and then two GETATTRs that a move has overtaken.
  void start_overtaken_rename() {
    look_up(kJob, "a");
    look_up(kOldParent, "b");
    EXPECT_EQ(call.get_other_parent(), kJob);
    EXPECT_EQ(call.record_get_attributes(kJob), kUnderRenameLock);
    call.record_outdated_parent(kOldParent);
    EXPECT_EQ(call.record_get_attributes(kOldParent), kUnderRenameLock);
  }

  CallState call;
};

TEST_F(CallStateTest, WalkThroughAnOutdatedParentRestartsOnce) {
  look_up(kJob, "missing");
  EXPECT_EQ(call.record_get_attributes(kJob), kUnderDirectoryLock);
  call.record_outdated_parent(kOldParent);
  EXPECT_EQ(call.record_get_attributes(kOldParent), kRestart);
  EXPECT_EQ(call.record_get_attributes(kJob), kUnlocked);
}

TEST_F(CallStateTest, RenameThatAMoveOvertakesDoesNotRestart) {
  start_overtaken_rename();
  call.finish_call();
  EXPECT_EQ(call.record_get_attributes(kJob), kUnlocked);
}

TEST_F(CallStateTest, WalkThatResemblesTheEndOfAFailedRenameRestarts) {
  start_overtaken_rename();
  EXPECT_FALSE(call.start_lookup({kOldParent, "c"}));
  EXPECT_FALSE(call.start_lookup({kOldParent, "c"}));
  EXPECT_EQ(call.record_get_attributes(kJob), kUnlocked);
}

}  // namespace
}  // namespace tetherfs::mount
