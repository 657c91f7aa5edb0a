#include "mount/threads/operand_tracker.h"

#include <gtest/gtest.h>

namespace tetherfs::mount {
namespace {

constexpr pid_t kThread = 7;

// A removal of `entry_` has been refused, and the kernel repeats its system call.
class OperandTrackerTest : public testing::Test {
 protected:
  void SetUp() override { tracker_.record_refusal(kThread, entry_); }

  bool look_up_directory(const NodeEntry& entry) {
    return tracker_.record_lookup(kThread, entry,
                                  Attributes{.id = ObjectId{5}, .type = ObjectType::kDirectory});
  }
  bool look_up_absent_entry() { return tracker_.record_lookup(kThread, entry_, Error::kNotFound); }

  const NodeEntry entry_{2, "target"};
  const NodeEntry parent_entry_{1, "parent"};
  OperandTracker tracker_;
};

TEST_F(OperandTrackerTest, RepetitionHasNoConditionIfTheNameReturnsBetweenItsLookups) {
  EXPECT_FALSE(look_up_directory(parent_entry_));
  EXPECT_FALSE(look_up_absent_entry());

  EXPECT_TRUE(look_up_directory(entry_));
  EXPECT_EQ(tracker_.start_removal(kThread, entry_, ObjectId{5}), std::nullopt);
}

TEST_F(OperandTrackerTest, LaterCallGetsNoAliasIfTheRepetitionFoundNoName) {
  EXPECT_FALSE(look_up_absent_entry());
  EXPECT_FALSE(look_up_absent_entry());

  EXPECT_FALSE(look_up_directory(entry_));
  EXPECT_EQ(tracker_.start_removal(kThread, entry_, std::nullopt), ObjectId{5});
}

TEST_F(OperandTrackerTest, LookupOfAnotherEntryEndsTheRepetition) {
  EXPECT_TRUE(look_up_directory(entry_));
  EXPECT_FALSE(look_up_directory(parent_entry_));

  EXPECT_FALSE(look_up_directory(entry_));
}

}  // namespace
}  // namespace tetherfs::mount
