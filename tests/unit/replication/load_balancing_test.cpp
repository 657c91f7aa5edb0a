#include <algorithm>
#include <map>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// Each server has one loop, and group g prefers server g % 3 + 1. A group costs its leader
// `costs_` percent of a processor, and each follower a fifth of that.
class LoadBalancingTest : public ClusterTest {
 protected:
  static constexpr runtime::Duration kStep = 20ms;
  static constexpr GroupId kGroup3{3};

  struct Machine {
    int speed_percent = 100;
    runtime::MachineLoad load;
    runtime::Duration busy_time{};
    runtime::Duration cpu_time{};
  };

  LoadBalancingTest() {
    start_cluster({.group_count = 6, .are_leases_enabled = true});
    for (const ServerId server : cluster->get_servers()) {
      Machine& machine = machines_[server];
      ShardContext& shard = cluster->get_host(server).get_context();
      shard.get_busy_time = [&machine] { return machine.busy_time; };
      shard.get_thread_cpu_time = [&machine] { return machine.cpu_time; };
      shard.get_machine_load = [&machine] { return machine.load; };
      shard.get_request_count = [this](GroupId group) { return request_counts_[group]; };
    }
    run_for(15s);
    initial_transfer_count_ = cluster->sum_counter(&Counters::leadership_transfers);
  }

  // In each step, each cost is up to 30% higher or lower.
  void run_load(runtime::Duration duration) {
    for (; duration > 0s; duration -= kStep) {
      std::map<ServerId, runtime::Duration> demands;
      for (const auto& [group, percent] : costs_) {
        const std::optional<ServerId> leader = cluster->find_leader(group);
        if (!leader) continue;
        cluster->start_proposal(*leader, group);
        request_counts_[group] += percent;
        const runtime::Duration cost = cluster->get_simulation().get_random().generate_duration(
            {kStep * percent * 7 / 1000, kStep * percent * 13 / 1000});
        for (const ServerId server : cluster->get_servers())
          demands[server] += server == leader ? cost : cost / 5;
      }
      for (auto& [server, machine] : machines_) {
        const runtime::Duration busy_time =
            std::min(kStep, demands[server] * 100 / machine.speed_percent);
        machine.busy_time += busy_time;
        machine.cpu_time += busy_time * machine.speed_percent / 100;
      }
      run_for(kStep);
    }
  }

  std::uint64_t count_transfers() {
    return cluster->sum_counter(&Counters::leadership_transfers) - initial_transfer_count_;
  }

  std::map<GroupId, int> costs_;
  std::map<ServerId, Machine> machines_;
  std::map<GroupId, std::uint64_t> request_counts_;
  std::uint64_t initial_transfer_count_ = 0;
};

TEST_F(LoadBalancingTest, NoLeadershipMovesUnderSteadyLoadOnEqualMachines) {
  for (const int percent : {10, 20, 25, 30, 35, 50}) {
    for (std::uint32_t group = 0; group < 6; ++group) costs_[GroupId{group}] = percent;
    run_load(30s);
  }
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(LoadBalancingTest, GroupThatWouldSaturateAnyLoopStays) {
  costs_[kGroup] = 100;
  run_load(30s);
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(LoadBalancingTest, OneOfTwoBusyGroupsLeavesWithinSecondsAndReturnsAfterTheLoad) {
  costs_ = {{kGroup, 45}, {kGroup3, 45}};
  run_load(4s);
  EXPECT_EQ(count_transfers(), 1);
  EXPECT_NE(cluster->find_leader(kGroup), cluster->find_leader(kGroup3));
  run_load(3min);
  EXPECT_EQ(count_transfers(), 1);

  costs_ = {{kGroup, 10}, {kGroup3, 10}};
  run_load(10s);
  EXPECT_EQ(cluster->find_leader(kGroup), kServer1);
  EXPECT_EQ(cluster->find_leader(kGroup3), kServer1);
}

TEST_F(LoadBalancingTest, GroupLeavesASlowMachineAndStaysAway) {
  machines_[kServer1].speed_percent = 50;
  machines_[kServer1].load = {.busy_percent = 60, .processor_count = 4};
  costs_[kGroup] = 45;
  run_load(4s);
  EXPECT_NE(cluster->find_leader(kGroup), kServer1);
  run_load(3min);
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(LoadBalancingTest, GroupLeavesACrowdedMachineForTheLeastBusyOne) {
  machines_[kServer1].load = {.busy_percent = 95, .processor_count = 4};
  machines_[kServer2].load = {.busy_percent = 80, .processor_count = 4};
  machines_[kServer3].load = {.busy_percent = 30, .processor_count = 4};
  costs_[kGroup] = 30;
  run_load(1min);
  EXPECT_EQ(cluster->find_leader(kGroup), kServer3);
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(LoadBalancingTest, TwoOverloadedLoopsDoNotBothMoveToOneWithRoomForOneGroup) {
  costs_ = {{GroupId{0}, 35}, {GroupId{3}, 35}, {GroupId{1}, 35}, {GroupId{4}, 35}};
  for (const ServerId server : {kServer1, kServer2}) {
    machines_[server].speed_percent = 85;
    machines_[server].load = {.busy_percent = 40, .processor_count = 4};
  }
  run_load(1min);
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(LoadBalancingTest, PreemptedLoopKeepsItsOnlyGroupIfAllMachinesAreEquallyBusy) {
  machines_[kServer1].speed_percent = 50;
  for (auto& [server, machine] : machines_)
    machine.load = {.busy_percent = 40, .processor_count = 32};
  costs_[kGroup] = 50;
  run_load(30s);
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(LoadBalancingTest, GroupsReturnToABusyLeaderOneAtATimeAndOnlyWhileItHasRoom) {
  costs_ = {{kGroup, 25}, {kGroup3, 25}};
  for (const ServerId server : {kServer2, kServer3})
    machines_[server].load = {.busy_percent = 10, .processor_count = 4};
  machines_[kServer1].speed_percent = 30;
  machines_[kServer1].load = {.busy_percent = 90, .processor_count = 2};
  run_load(20s);
  ASSERT_EQ(count_transfers(), 2);

  machines_[kServer1].speed_percent = 70;
  machines_[kServer1].load = {.busy_percent = 35, .processor_count = 2};
  run_load(3min);
  EXPECT_EQ(count_transfers(), 3);
}

TEST_F(LoadBalancingTest, HotGroupStays) {
  cluster->get_host(kServer1).get_context().can_move_for_load = [](GroupId) { return false; };
  costs_ = {{kGroup, 45}, {kGroup3, 45}};
  run_load(30s);
  EXPECT_EQ(count_transfers(), 0);
}

}  // namespace
}  // namespace tetherfs::replication
