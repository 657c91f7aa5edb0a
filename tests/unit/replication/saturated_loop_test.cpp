#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// Server 1 prefers to lead groups 0, 3 and 6, all on one loop.
class SaturatedLoopTest : public ClusterTest {
 protected:
  static constexpr GroupId kBusyGroup{3};

  SaturatedLoopTest() {
    start_cluster({.group_count = 7});
    run_for(15s);
    ShardContext& shard = cluster->get_host(kServer1).get_context();
    shard.get_thread_cpu_time = [this] { return cpu_time_; };
    shard.get_request_count = [this](GroupId group) {
      return group == kBusyGroup ? request_count_ : request_count_ / 10;
    };
  }

  // For 5 s, each iteration of the loop takes 80 ms, in which its thread runs for `cpu_time`.
  void delay_iterations(runtime::Duration cpu_time, std::uint64_t request_count) {
    for (int count = 0; count < 60; ++count) {
      cluster->get_process(kServer1).pause();
      run_for(75ms);
      cpu_time_ += cpu_time;
      request_count_ += request_count;
      cluster->get_process(kServer1).resume();
      run_for(4ms);
      // An idle shard would skip its ticks.
      for (const GroupId group : list_led_groups()) cluster->start_proposal(kServer1, group);
      run_for(1ms);
    }
  }

  std::vector<GroupId> list_led_groups() {
    std::vector<GroupId> groups;
    for (const GroupId group : {GroupId{0}, kBusyGroup, GroupId{6}}) {
      if (cluster->find_leader(group) == kServer1) groups.push_back(group);
    }
    return groups;
  }

  runtime::Duration cpu_time_{};
  std::uint64_t request_count_ = 0;
};

TEST_F(SaturatedLoopTest, SaturatedLoopKeepsOnlyItsBusiestGroup) {
  ASSERT_THAT(list_led_groups(), testing::SizeIs(3));
  const std::optional<Term> term = cluster->get_replica(kServer1, kBusyGroup).get_leader_term();
  delay_iterations(70ms, 500);
  EXPECT_THAT(list_led_groups(), testing::ElementsAre(kBusyGroup));
  EXPECT_EQ(cluster->get_replica(kServer1, kBusyGroup).get_leader_term(), term);
}

TEST_F(SaturatedLoopTest, StarvedLoopLosesAllGroups) {
  delay_iterations(20ms, 500);
  EXPECT_THAT(list_led_groups(), testing::IsEmpty());
}

TEST_F(SaturatedLoopTest, LoopThatIsSaturatedByOtherWorkLosesAllGroups) {
  delay_iterations(70ms, 1);
  EXPECT_THAT(list_led_groups(), testing::IsEmpty());
}

}  // namespace
}  // namespace tetherfs::replication
