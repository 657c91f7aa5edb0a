#include <algorithm>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/units.h"
#include "test_group.h"

namespace tetherfs::raft {
namespace {

constexpr ServerId kLeader{1};
constexpr ServerId kLearner{2};

// The learner lacks 16 MiB of entries.
class LearnerWindowTest : public testing::Test {
 protected:
  LearnerWindowTest() {
    group_.run_election(kLeader);
    for (int batch = 0; batch < 4; ++batch) append_entries(256);
    group_.set_disk_stalled(kLearner, true);
    EXPECT_TRUE(leader_.propose_membership(make_membership({&kLeader, 1}, {&kLearner, 1})));
  }

  void append_entries(int entry_count) {
    for (int index = 0; index < entry_count; ++index) {
      ASSERT_TRUE(leader_.propose(std::string(16 * kKibibyte, 'x')));
    }
    group_.run_until_idle();
  }

  // The learner acknowledges after `tick_count` ticks. Returns the bytes that were then in flight.
  std::uint64_t run_round_trip(int tick_count, int entries_per_tick = 0) {
    for (int tick = 0; tick < tick_count; ++tick) {
      append_entries(entries_per_tick);
      group_.run_ticks(1);
    }
    const std::uint64_t inflight_bytes = leader_.find_progress(kLearner)->inflight_bytes;
    while (group_.sync_write(kLearner)) {
    }
    group_.run_until_idle();
    return inflight_bytes;
  }

  TestGroup group_{1, {}, /*spare_count=*/1};
  Node& leader_ = group_.get_node(kLeader);
};

TEST_F(LearnerWindowTest, LateAcknowledgementsKeepTheWindowSmall) {
  for (int round = 0; round < 20; ++round) ASSERT_LT(run_round_trip(8), 128 * kKibibyte);
  EXPECT_GT(leader_.find_progress(kLearner)->match_index, 20);
}

TEST_F(LearnerWindowTest, EarlyAcknowledgementsOpenTheWholeWindow) {
  std::uint64_t max_bytes = 0;
  run_round_trip(1);
  for (int round = 0; round < 20; ++round) max_bytes = std::max(max_bytes, run_round_trip(0));
  EXPECT_GE(max_bytes, Options().max_inflight_bytes);
}

TEST_F(LearnerWindowTest, SlowLearnerCatchesUpWithAGrowingLog) {
  for (int round = 0; !leader_.is_in_sync(kLearner); ++round) {
    ASSERT_LT(round, 200);
    run_round_trip(8, /*entries_per_tick=*/4);
  }
}

}  // namespace
}  // namespace tetherfs::raft
