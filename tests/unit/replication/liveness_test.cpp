#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// All durations are virtual time, so they are properties of the protocol.
class LivenessTest : public ClusterTest {
 protected:
  bool is_leader_replaced_within(runtime::Duration timeout) {
    return cluster->wait_until(
        [&] { return cluster->find_leader().value_or(kServer1) != kServer1; }, timeout);
  }

  // Server 1 is the preferred leader of group 0 on shard 0, and of group 3 on shard 3.
  void start_with_four_shards(std::uint64_t seed = 1, runtime::Duration start_interval = {}) {
    start_cluster({.seed = seed, .group_count = 12});
    for (const ServerId server : cluster->get_servers()) {
      cluster->crash_server(server);
      cluster->start_server(server, 4);
      if (start_interval > 0s) run_for(start_interval);
    }
    run_for(10s);
    ASSERT_EQ(cluster->find_leader(), kServer1);
  }

  void block_direction(ServerId source, ServerId target) {
    cluster->get_network().block_direction(TestCluster::get_address(source),
                                           TestCluster::get_address(target));
  }
};

TEST_F(LivenessTest, PreferredLeadersWinTheFirstElections) {
  start_cluster({.group_count = 6});
  for (std::uint32_t group = 0; group < 6; ++group) {
    EXPECT_EQ(cluster->find_leader(GroupId{group}), ServerId{group % 3 + 1});
  }
  EXPECT_EQ(cluster->sum_counter(&Counters::elections_won), 6);
}

TEST_F(LivenessTest, IdleGroupsSendNoMessages) {
  start_cluster({.group_count = 30});
  run_for(1s);
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  const std::uint64_t batch_count = cluster->sum_counter(&Counters::peer_batches_sent);
  run_for(10s);
  EXPECT_EQ(cluster->sum_counter(&Counters::raft_messages_sent), message_count);
  // Six directed links, each with one batch per tick.
  EXPECT_LE(cluster->sum_counter(&Counters::peer_batches_sent) - batch_count, 6 * 401);
}

TEST_F(LivenessTest, IdleShardsShareOneBeaconPerPairOfServers) {
  for (std::uint64_t seed = 1; seed <= 80; ++seed) {
    start_with_four_shards(seed, seed <= 40 ? 0ms : 7ms);
    const std::uint64_t batch_count = cluster->sum_counter(&Counters::peer_batches_sent);
    run_for(10s);
    EXPECT_LE(cluster->sum_counter(&Counters::peer_batches_sent) - batch_count, 6 * 201) << seed;
    EXPECT_EQ(cluster->sum_counter(&Counters::peer_timeouts), 0) << seed;
  }
}

TEST_F(LivenessTest, ReplacesOnlyTheLeadersOfAStuckEventLoop) {
  start_with_four_shards();
  const std::optional<Term> term = cluster->get_replica(kServer1, GroupId{3}).get_leader_term();
  cluster->get_process(kServer1).pause_loop(0);
  EXPECT_TRUE(is_leader_replaced_within(350ms));
  run_for(5s);
  EXPECT_EQ(cluster->get_replica(kServer1, GroupId{3}).get_leader_term(), term.value());
}

TEST_F(LivenessTest, CommitsAfterSomeIdleConnectionsWereSilentlyCut) {
  start_with_four_shards();
  for (int round = 0; round < 40; ++round) {
    cluster->get_network().silence_connections(TestCluster::get_address(kServer1),
                                               round < 10 ? 0.5 : 0.1);
    run_for(1s);
    for (std::uint32_t group = 0; group < 12; ++group) {
      ASSERT_TRUE(cluster->commit_commands(1, GroupId{group}));
    }
    expect_convergence();
  }
}

TEST_F(LivenessTest, ReplacesKilledLeaderBeforeThePeerTimeout) {
  start_cluster();
  cluster->crash_server(kServer1);
  EXPECT_TRUE(is_leader_replaced_within(100ms));
}

TEST_F(LivenessTest, ReplacesPausedLeader) {
  start_cluster();
  cluster->get_process(kServer1).pause();
  EXPECT_TRUE(is_leader_replaced_within(300ms));
  EXPECT_FALSE(cluster->wait_until([&] { return !cluster->find_leader(); }, 1s));
  EXPECT_FALSE(cluster->get_host(kServer2).is_peer_alive(kServer1));
  EXPECT_TRUE(cluster->get_host(kServer2).is_peer_alive(kServer3));
}

TEST_F(LivenessTest, ReplacesLeaderThatCannotSend) {
  start_cluster();
  block_direction(kServer1, kServer2);
  block_direction(kServer1, kServer3);
  EXPECT_TRUE(is_leader_replaced_within(300ms));
}

TEST_F(LivenessTest, ReplacesLeaderThatCannotReceive) {
  start_cluster();
  block_direction(kServer2, kServer1);
  block_direction(kServer3, kServer1);
  EXPECT_TRUE(is_leader_replaced_within(350ms));
}

TEST_F(LivenessTest, ElectsAgainAfterLeaderRestartsWithinThePeerTimeout) {
  start_cluster();
  cluster->crash_server(kServer1, simulation::CrashKind::kPowerLoss);
  cluster->start_server(kServer1);
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->find_leader().has_value(); }, 300ms));
}

TEST_F(LivenessTest, KeepsLeaderThatOneFollowerCannotReach) {
  start_cluster();
  block_direction(kServer1, kServer2);
  block_direction(kServer2, kServer1);
  run_for(5s);
  cluster->get_network().heal_partitions();
  expect_convergence();
  EXPECT_EQ(cluster->get_replica(kServer1).get_leader_term(), 1);
}

TEST_F(LivenessTest, KeepsLeaderWhenAllServersStallTogether) {
  start_cluster();
  for (int round = 0; round < 20; ++round) {
    for (const ServerId server : cluster->get_servers()) cluster->get_process(server).pause();
    run_for(2s);
    for (const ServerId server : cluster->get_servers()) cluster->get_process(server).resume();
    run_for(500ms);
  }
  EXPECT_EQ(cluster->get_replica(kServer1).get_leader_term(), 1);
}

TEST_F(LivenessTest, ElectsLeaderWhenSyncsAreSlowerThanEveryTimeout) {
  start_cluster();
  for (const ServerId server : {kServer2, kServer3}) {
    cluster->get_log_executor(server).set_latency({500ms, 600ms});
  }
  cluster->crash_server(kServer1);
  EXPECT_TRUE(is_leader_replaced_within(30s));
}

TEST_F(LivenessTest, IsolatedLeaderFailsPendingOperations) {
  start_cluster();
  cluster->isolate_server(kServer1);
  std::optional<Result<void>> proposal;
  std::optional<Result<void>> barrier;
  cluster->start_proposal(kServer1, kGroup, &proposal);
  cluster->start_barrier(kServer1, kGroup, &barrier);
  ASSERT_TRUE(cluster->wait_until([&] { return proposal && barrier; }, 300ms));
  EXPECT_TRUE(proposal->has_error(Error::kInterrupted));
  EXPECT_TRUE(barrier->has_error(Error::kNotLeader));
}

TEST_F(LivenessTest, LeadershipReturnsToThePreferredLeaderAfterTheDelay) {
  start_cluster();
  cluster->crash_server(kServer1);
  ASSERT_TRUE(cluster->commit_commands(5));
  cluster->start_server(kServer1);
  const auto is_returned = [&] { return cluster->find_leader() == kServer1; };
  EXPECT_FALSE(cluster->wait_until(is_returned, 2s));
  EXPECT_TRUE(cluster->wait_until(is_returned, 2s));
}

TEST_F(LivenessTest, NoLeadershipReturnsWhileAnotherGroupOfTheServerCatchesUp) {
  ClusterOptions options = make_tiny_options();
  options.group_count = 2;
  options.replication.snapshot_bytes_per_second = 300;
  start_cluster(options);
  cluster->crash_server(kServer1);
  ASSERT_TRUE(cluster->commit_commands(1));
  ASSERT_TRUE(cluster->commit_commands(100, GroupId{1}));
  run_for(2s);
  cluster->start_server(kServer1);
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer1; }));
  EXPECT_GT(cluster->get_replica(kServer1, GroupId{1}).get_applied_index(), 100);
}

}  // namespace
}  // namespace tetherfs::replication
