#include "bench/rename_race/starvation_detector.h"

#include <chrono>
#include <optional>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tetherfs::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Optional;

class StarvationDetectorTest : public testing::Test {
 protected:
  static constexpr std::size_t kClientCount = 4;

  // Records a rename that takes `duration`, during which `other_answer_count` others finish.
  void record_rename(runtime::Duration duration, int other_answer_count) {
    const auto start = detector_.start_rename(now_);
    for (int count = 0; count < other_answer_count; ++count) {
      detector_.finish_rename(detector_.start_rename(now_), now_);
    }
    now_ += duration;
    detector_.finish_rename(start, now_);
  }

  StarvationDetector detector_{kClientCount};
  runtime::MonotonicTime now_;
};

TEST_F(StarvationDetectorTest, ReportsEachSlowRenameDuringWhichOthersProgress) {
  record_rename(5001ms, 41);
  record_rename(60s, 1000);

  EXPECT_EQ(detector_.get_starved_count(), 2);
  EXPECT_THAT(detector_.describe_violation(), Optional(HasSubstr("2 renames starved")));
}

TEST_F(StarvationDetectorTest, AcceptsARenameWithinTheTimeLimit) {
  record_rename(5s, 1000);

  EXPECT_EQ(detector_.describe_violation(), std::nullopt);
}

TEST_F(StarvationDetectorTest, AcceptsAStallOfAllClientsAfterEarlierProgress) {
  record_rename(1ms, 1000);
  record_rename(60s, 40);

  EXPECT_EQ(detector_.describe_violation(), std::nullopt);
}

TEST_F(StarvationDetectorTest, NeedsMoreAnswersThanTheLimitToDetectStarvation) {
  record_rename(60s, 40);
  EXPECT_FALSE(detector_.has_enough_answers());

  record_rename(1ms, 0);
  EXPECT_TRUE(detector_.has_enough_answers());
}

}  // namespace
}  // namespace tetherfs::bench
