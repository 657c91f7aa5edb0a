#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// All durations are virtual time, so they are properties of the protocol.
class SpareMemberTest : public ClusterTest {
 protected:
  SpareMemberTest() { start_cluster(); }

  // Proposes a command every `interval`, and returns how long the first one takes.
  runtime::Duration measure_commit(runtime::Duration interval) {
    const runtime::Duration start_time = cluster->get_simulation().get_time();
    std::optional<Result<void>> result;
    cluster->start_proposal(kServer1, kGroup, &result);
    while (!cluster->wait_until([&] { return result.has_value(); }, interval)) {
      cluster->start_proposal(kServer1, kGroup);
    }
    EXPECT_TRUE(result.value());
    return cluster->get_simulation().get_time() - start_time;
  }

  void expect_commit_despite_each_stalled_follower(runtime::Duration interval,
                                                   runtime::Duration max_latency) {
    for (const ServerId server : {kServer2, kServer3, kServer2}) {
      cluster->get_log_executor(server).set_paused(true);
      EXPECT_LT(measure_commit(interval), max_latency);
      EXPECT_LT(measure_commit(1s), 3ms);
      cluster->get_log_executor(server).set_paused(false);
      expect_convergence();
    }
  }
};

TEST_F(SpareMemberTest, CommitTakesAboutTwoMessages) {
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  ASSERT_TRUE(cluster->commit_commands(1000));
  EXPECT_LT(cluster->sum_counter(&Counters::raft_messages_sent) - message_count, 2200);
}

TEST_F(SpareMemberTest, EveryMemberHasAnEntryAfterOneTick) {
  ASSERT_TRUE(cluster->commit_commands(3));
  run_for(27ms);
  for (const ServerId server : {kServer2, kServer3}) {
    EXPECT_EQ(cluster->get_replica(server).get_status().last_index(),
              cluster->get_replica(kServer1).get_status().last_index());
  }
}

TEST_F(SpareMemberTest, BusyLeaderBypassesAStalledFollowerWithinMilliseconds) {
  expect_commit_despite_each_stalled_follower(500us, 6ms);
}

TEST_F(SpareMemberTest, IdleLeaderBypassesAStalledFollowerWithinATick) {
  expect_commit_despite_each_stalled_follower(1s, 28ms);
}

TEST_F(SpareMemberTest, SlowDiskOfTheLeaderDelaysOnlyTheFirstCommit) {
  cluster->get_log_executor(kServer1).set_latency({50ms, 50ms});
  ASSERT_TRUE(cluster->commit_commands(1));
  // The longer pauses let the leader's log catch up.
  for (const runtime::Duration pause : {0ms, 0ms, 0ms, 500ms, 500ms, 510ms}) {
    run_for(pause);
    EXPECT_LT(measure_commit(1s), 3ms);
  }
}

TEST_F(SpareMemberTest, MemberIsSpareAgainOnceTheDiskOfTheLeaderHasRecovered) {
  cluster->get_log_executor(kServer1).set_latency({50ms, 50ms});
  ASSERT_TRUE(cluster->commit_commands(10));
  cluster->get_log_executor(kServer1).set_latency({20us, 20us});
  run_for(500ms);
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  ASSERT_TRUE(cluster->commit_commands(1000));
  EXPECT_LT(cluster->sum_counter(&Counters::raft_messages_sent) - message_count, 2200);
}

TEST_F(SpareMemberTest, StalledFollowerDelaysNoCommitOfAnIdleLeaderWithManyClients) {
  for (std::uint64_t client = 0; client < 100; ++client)
    cluster->get_commit_policy(kServer1).record_mutation(client);
  run_for(200ms);
  expect_commit_despite_each_stalled_follower(1s, 3ms);
}

}  // namespace
}  // namespace tetherfs::replication
