#include "mount/threads/operand_tracker.h"

#include <gtest/gtest.h>

#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

constexpr pid_t kThread = 7;
constexpr ObjectId kDirectory{5};
constexpr ObjectId kCachedDirectory{6};

// A removal of `entry_` has been refused, and the kernel repeats its system call.
class OperandTrackerTest : public testing::Test {
 protected:
  void SetUp() override { tracker_.record_refusal(kThread, entry_); }

  bool look_up_directory(const NodeEntry& entry, bool is_repeated = false) {
    return tracker_.record_lookup(
        kThread, entry, Attributes{.id = kDirectory, .type = ObjectType::kDirectory}, is_repeated);
  }
  bool look_up_absent_entry(const NodeEntry& entry, bool is_repeated = false) {
    return tracker_.record_lookup(kThread, entry, Error::kNotFound, is_repeated);
  }
  std::optional<ObjectId> start_removal() {
    return tracker_.start_removal(kThread, entry_, kCachedDirectory);
  }

  const NodeEntry entry_{2, "target"};
  const NodeEntry source_entry_{2, "source"};
  const NodeEntry parent_entry_{1, "parent"};
  OperandTracker tracker_;
};

TEST_F(OperandTrackerTest, RepetitionHasNoConditionIfTheNameReturnsBetweenItsLookups) {
  EXPECT_FALSE(look_up_directory(parent_entry_));
  EXPECT_FALSE(look_up_absent_entry(entry_));

  EXPECT_TRUE(look_up_directory(entry_, /*is_repeated=*/true));
  EXPECT_EQ(start_removal(), std::nullopt);
}

TEST_F(OperandTrackerTest, RepetitionContinuesAfterAFailedRevalidationOfAnotherEntry) {
  for (const NodeEntry& entry : {parent_entry_, source_entry_}) {
    EXPECT_FALSE(look_up_absent_entry(entry));
    EXPECT_FALSE(look_up_directory(entry, /*is_repeated=*/true));
  }

  EXPECT_TRUE(look_up_directory(entry_));
  EXPECT_TRUE(look_up_directory(entry_, /*is_repeated=*/true));
  EXPECT_EQ(start_removal(), std::nullopt);
}

// The refused call has sent no LOOKUP, so the last one is that of an earlier mkdir(2).
TEST_F(OperandTrackerTest, RepetitionForACachedOperandHasNoCondition) {
  tracker_.finish_call(kThread);
  EXPECT_FALSE(look_up_absent_entry(entry_));
  tracker_.record_refusal(kThread, entry_);

  EXPECT_TRUE(look_up_directory(entry_));
  EXPECT_EQ(start_removal(), std::nullopt);
}

TEST_F(OperandTrackerTest, LaterCallGetsNoAliasIfTheRepetitionFoundNoName) {
  EXPECT_FALSE(look_up_absent_entry(entry_));
  EXPECT_FALSE(look_up_absent_entry(entry_, /*is_repeated=*/true));

  EXPECT_FALSE(look_up_directory(entry_, /*is_repeated=*/true));
  EXPECT_EQ(start_removal(), kDirectory);
}

TEST_F(OperandTrackerTest, LaterCallGetsNoAliasIfTheOnlyLookupOfTheRepetitionFailed) {
  EXPECT_FALSE(look_up_absent_entry(entry_));

  EXPECT_FALSE(look_up_directory(entry_));
  EXPECT_EQ(start_removal(), kDirectory);
}

TEST_F(OperandTrackerTest, SuccessorContinuesACall) {
  const auto take_over = [this] {
    proto::SavedThread saved;
    std::exchange(tracker_, {}).encode(kThread, saved);
    tracker_.restore(kThread, saved);
  };
  take_over();
  EXPECT_TRUE(look_up_directory(entry_));
  take_over();
  EXPECT_EQ(start_removal(), std::nullopt);

  EXPECT_FALSE(look_up_directory(entry_));
  take_over();
  EXPECT_EQ(start_removal(), kDirectory);

  EXPECT_FALSE(look_up_absent_entry(entry_));
  EXPECT_EQ(start_removal(), std::nullopt);
  take_over();
  EXPECT_EQ(start_removal(), std::nullopt);
}

TEST_F(OperandTrackerTest, FailedLookupOfTheSourceEndsTheRepetition) {
  EXPECT_FALSE(look_up_absent_entry(source_entry_));

  EXPECT_FALSE(look_up_directory(source_entry_));
  EXPECT_FALSE(look_up_directory(entry_));
}

TEST_F(OperandTrackerTest, LookupOfAnotherEntryEndsTheRepetition) {
  EXPECT_TRUE(look_up_directory(entry_));
  EXPECT_FALSE(look_up_directory(parent_entry_));

  EXPECT_FALSE(look_up_directory(entry_));
}

}  // namespace
}  // namespace tetherfs::mount
