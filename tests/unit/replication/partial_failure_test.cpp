#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// All durations are virtual time, so they are properties of the protocol.
class PartialFailureTest : public ClusterTest {
 protected:
  // Proposes a command every 10 ms. Returns true as soon as `condition` holds.
  bool write_until(absl::FunctionRef<bool()> condition, runtime::Duration timeout) {
    for (runtime::Duration elapsed{}; elapsed < timeout && !condition(); elapsed += 10ms) {
      if (const auto leader = cluster->find_leader()) cluster->start_proposal(*leader, kGroup);
      run_for(10ms);
    }
    return condition();
  }

  bool is_leader_replaced_within(runtime::Duration timeout) {
    return write_until([&] { return cluster->find_leader().value_or(kServer1) != kServer1; },
                       timeout);
  }

  bool is_leadership_returned_within(runtime::Duration timeout) {
    return write_until([&] { return cluster->find_leader() == kServer1; }, timeout);
  }

  std::uint64_t count_elections() { return cluster->sum_counter(&Counters::elections_won); }
};

TEST_F(PartialFailureTest, LeadershipLeavesAStalledLogAndReturnsAfterItRecovers) {
  start_cluster();
  cluster->get_log_executor(kServer1).set_paused(true);
  EXPECT_TRUE(is_leader_replaced_within(1s));
  EXPECT_FALSE(is_leadership_returned_within(20s));
  EXPECT_TRUE(cluster->commit_commands(10));
  cluster->get_log_executor(kServer1).set_paused(false);
  EXPECT_FALSE(is_leadership_returned_within(5s));
  EXPECT_TRUE(is_leadership_returned_within(5s));
  EXPECT_EQ(count_elections(), 3);
}

TEST_F(PartialFailureTest, LeadershipLeavesAStalledStoreOnceItBlocksApplying) {
  start_cluster({.store = {.dirty_bytes = 2000, .flush_bytes = 500}});
  cluster->get_store_executor(kServer1).set_paused(true);
  EXPECT_TRUE(is_leader_replaced_within(1500ms));
  EXPECT_TRUE(cluster->commit_commands(10));
  EXPECT_FALSE(is_leadership_returned_within(20s));
  cluster->get_store_executor(kServer1).set_paused(false);
  expect_convergence();
}

TEST_F(PartialFailureTest, ElectedLeaderThatCannotApplyHandsOver) {
  start_cluster({.store = {.dirty_bytes = 2000, .flush_bytes = 500}});
  cluster->get_store_executor(kServer2).set_paused(true);
  ASSERT_TRUE(cluster->commit_commands(300));
  // Only server 2 can win, because server 3 lacks an entry.
  cluster->crash_server(kServer3);
  ASSERT_TRUE(cluster->commit_commands(1));
  cluster->crash_server(kServer1);
  cluster->start_server(kServer3);
  run_for(2s);
  cluster->start_server(kServer1);
  ASSERT_TRUE(write_until([&] { return cluster->find_leader().has_value(); }, 5s));
  EXPECT_TRUE(cluster->commit_commands(10));
  cluster->get_store_executor(kServer2).set_paused(false);
  expect_convergence();
}

TEST_F(PartialFailureTest, KeepsLeaderWhenAllDisksAreSlow) {
  start_cluster();
  for (const ServerId server : cluster->get_servers()) {
    cluster->get_log_executor(server).set_latency({300ms, 2s});
  }
  EXPECT_FALSE(is_leader_replaced_within(60s));
  EXPECT_GT(cluster->sum_counter(&Counters::disk_stalls), 30);
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(PartialFailureTest, KeepsLeaderWhenAllDisksAreStalled) {
  start_cluster();
  for (const ServerId server : cluster->get_servers()) {
    cluster->get_log_executor(server).set_paused(true);
  }
  EXPECT_FALSE(is_leader_replaced_within(20s));
  EXPECT_EQ(cluster->sum_counter(&Counters::leadership_transfers), 0);
}

TEST_F(PartialFailureTest, StalledServerDoesNotDelayAnElection) {
  start_cluster({.server_count = 5});
  cluster->get_log_executor(kServer2).set_paused(true);
  EXPECT_FALSE(is_leader_replaced_within(2s));
  cluster->crash_server(kServer1);
  EXPECT_TRUE(is_leader_replaced_within(200ms));
}

TEST_F(PartialFailureTest, SlowFollowerDelaysNoCommitAndGetsABoundedWindow) {
  constexpr std::uint64_t kWindow = 16;
  start_cluster({.replication = {.raft = {.max_inflight_entries = kWindow}}});
  const auto time_commits = [&] {
    const runtime::MonotonicTime start_time =
        cluster->get_process(kServer1).get_loop().get_monotonic_time();
    EXPECT_TRUE(cluster->commit_commands(500));
    return cluster->get_process(kServer1).get_loop().get_monotonic_time() - start_time;
  };
  const runtime::Duration normal_duration = time_commits();
  expect_convergence();
  const LogIndex durable_index = cluster->get_replica(kServer3).get_status().last_index();
  cluster->get_log_executor(kServer3).set_paused(true);
  EXPECT_LT(time_commits(), 2 * normal_duration);
  EXPECT_LE(cluster->get_replica(kServer3).get_status().last_index(), durable_index + kWindow);
  cluster->get_log_executor(kServer3).set_paused(false);
  expect_convergence();
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(PartialFailureTest, FlappingServerStopsRegainingLeadership) {
  start_cluster();
  int return_count = 0;
  for (int cycle = 0; cycle < 20; ++cycle) {
    cluster->crash_server(kServer1);
    run_for(1s);
    cluster->start_server(kServer1);
    run_for(8s);
    if (cluster->find_leader() == kServer1) ++return_count;
  }
  EXPECT_LE(return_count, 4);  // Each of the other two tries after 3 s and after 6 s.
  EXPECT_TRUE(is_leadership_returned_within(30s));
}

}  // namespace
}  // namespace tetherfs::replication
