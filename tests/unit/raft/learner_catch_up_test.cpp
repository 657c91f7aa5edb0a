#include <gtest/gtest.h>

#include "test_group.h"

namespace tetherfs::raft {
namespace {

TEST(LearnerCatchUpTest, LimitOnEntriesDoesNotNarrowTheWindow) {
  constexpr ServerId kLeader{1};
  constexpr ServerId kLearner{2};
  TestGroup group(1, {.max_inflight_entries = 1}, /*spare_count=*/1);
  Node& leader = group.get_node(kLeader);
  group.run_election(kLeader);
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(leader.propose("command"));
  group.run_until_idle();
  group.set_disk_stalled(kLearner, true);
  ASSERT_TRUE(leader.propose_membership(make_membership({&kLeader, 1}, {&kLearner, 1})));

  for (int round_trip = 0; round_trip < 20; ++round_trip) {
    group.run_ticks(1);
    while (group.sync_write(kLearner)) {
    }
    group.run_until_idle();
  }
  EXPECT_GT(leader.find_progress(kLearner)->match_index, 1000);
}

}  // namespace
}  // namespace tetherfs::raft
