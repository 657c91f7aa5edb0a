#include <limits>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

using ReplicaHostTest = ClusterTest;

TEST_F(ReplicaHostTest, SingleReplicaCommitsReadsAndRestarts) {
  start_cluster({.server_count = 1});
  ASSERT_TRUE(cluster->commit_commands(3));
  cluster->crash_server(kServer1, simulation::CrashKind::kPowerLoss);
  cluster->start_server(kServer1);
  expect_convergence();
  std::optional<Result<void>> barrier;
  cluster->start_barrier(kServer1, kGroup, &barrier);
  ASSERT_TRUE(cluster->wait_until([&] { return barrier.has_value(); }));
  EXPECT_TRUE(barrier->has_value());
  EXPECT_EQ(cluster->get_replica(kServer1).get_applied_index(), 5);
}

TEST_F(ReplicaHostTest, EntriesStopWaitingForACacheThatKeepsNothing) {
  constexpr int kCommandCount = 64;
  start_cluster({.server_count = 1});
  cluster->get_history().are_rows_cached = false;
  ASSERT_TRUE(cluster->commit_commands(kCommandCount));
  EXPECT_LT(cluster->get_history().preload_count, kCommandCount);
}

TEST_F(ReplicaHostTest, ReplicaThatIsFarBehindInApplyingYieldsTheElection) {
  for (const ServerId slow_server : {kServer2, kServer3}) {
    ClusterOptions options{.store = {.dirty_bytes = 1}};
    options.replication.raft.max_apply_lag_entries = 20;
    start_cluster(options);
    cluster->get_store_executor(slow_server).set_paused(true);
    for (int count = 0; count < 50; ++count) cluster->start_proposal(kServer1, kGroup);
    run_for(200ms);
    cluster->crash_server(kServer1);
    EXPECT_TRUE(cluster->wait_until([&] { return cluster->find_leader().has_value(); }, 400ms));
  }
}

TEST_F(ReplicaHostTest, FollowerRefusesProposalsAndBarriers) {
  start_cluster();
  std::optional<Result<void>> proposal;
  std::optional<Result<void>> barrier;
  cluster->start_proposal(kServer2, kGroup, &proposal);
  cluster->start_barrier(kServer2, kGroup, &barrier);
  EXPECT_TRUE(proposal->has_error(Error::kNotLeader));
  EXPECT_TRUE(barrier->has_error(Error::kNotLeader));
}

TEST_F(ReplicaHostTest, ProposalWaitsUntilAMajorityHasSynced) {
  start_cluster();
  cluster->get_log_executor(kServer1).set_paused(true);
  cluster->get_log_executor(kServer2).set_paused(true);
  std::optional<Result<void>> proposal;
  cluster->start_proposal(kServer1, kGroup, &proposal);
  EXPECT_FALSE(cluster->wait_until([&] { return proposal.has_value(); }, 2s));
  cluster->get_log_executor(kServer2).set_paused(false);
  ASSERT_TRUE(cluster->wait_until([&] { return proposal.has_value(); }));
  EXPECT_TRUE(proposal->has_value());
}

TEST_F(ReplicaHostTest, BarriersOfAllGroupsShareOneRoundTripPerPeer) {
  start_cluster({.group_count = 30});
  run_for(1s);
  const std::uint64_t batch_count = cluster->sum_counter(&Counters::peer_batches_sent);
  std::vector<std::optional<Result<void>>> barriers(100);
  for (std::uint32_t index = 0; index < barriers.size(); ++index) {
    cluster->start_barrier(kServer1, GroupId{index % 10 * 3}, &barriers[index]);
  }
  run_for(2ms);
  for (const auto& barrier : barriers) EXPECT_TRUE(barrier && barrier->has_value());
  // Two requests and two responses, and perhaps one tick's liveness batches.
  EXPECT_LE(cluster->sum_counter(&Counters::peer_batches_sent) - batch_count, 4 + 6);
}

TEST_F(ReplicaHostTest, RefusesProposalsBeyondTheUncommittedLimit) {
  start_cluster(make_tiny_options());
  std::vector<std::optional<Result<void>>> proposals(100);
  for (auto& proposal : proposals) cluster->start_proposal(kServer1, kGroup, &proposal);
  run_for(1s);
  EXPECT_TRUE(proposals.front()->has_value());
  EXPECT_TRUE(proposals.back()->has_error(Error::kOverloaded));
}

TEST_F(ReplicaHostTest, StatusListsOnlyLiveMembersAsInSync) {
  start_cluster();
  EXPECT_THAT(cluster->get_replica(kServer1).get_status().in_sync_servers(), ElementsAre(1, 2, 3));
  cluster->crash_server(kServer2);
  run_for(1s);
  EXPECT_THAT(cluster->get_replica(kServer1).get_status().in_sync_servers(), ElementsAre(1, 3));
}

TEST_F(ReplicaHostTest, ReportsMalformedBatches) {
  start_cluster();
  ReplicaHost& host = cluster->get_host(kServer2);
  EXPECT_FALSE(host.deliver_batch({kServer1}, "\xff\xff\xff"));

  proto::PeerBatch batch;
  batch.set_feature_version(protocol::kMaxFeatureVersion);
  proto::RaftMessage& message = *batch.add_versioned_messages();
  message.set_term(7);
  message.mutable_append_request()->add_entries()->set_term(8);
  EXPECT_FALSE(host.deliver_batch({kServer1}, batch.SerializeAsString()));
  EXPECT_EQ(cluster->get_replica(kServer2).get_status().term(), 1);
}

TEST_F(ReplicaHostTest, IgnoresAServerBelowTheMinimumFeatureVersion) {
  start_cluster();
  proto::PeerBatch batch;
  batch.mutable_sender_version()->set_epoch(std::numeric_limits<std::uint64_t>::max());
  proto::RaftMessage& message = *batch.add_messages();
  message.set_group(cluster->get_replica(kServer2).get_status().group());
  message.set_term(7);
  message.mutable_heartbeat_request();
  ReplicaHost& host = cluster->get_host(kServer2);
  EXPECT_TRUE(host.deliver_batch({kServer1}, batch.SerializeAsString()));
  EXPECT_EQ(cluster->get_replica(kServer2).get_status().term(), 1);

  batch.set_feature_version(protocol::kMinFeatureVersion);
  batch.mutable_versioned_messages()->Swap(batch.mutable_messages());
  EXPECT_TRUE(host.deliver_batch({kServer1}, batch.SerializeAsString()));
  EXPECT_EQ(cluster->get_replica(kServer2).get_status().term(), 7);
}

TEST_F(ReplicaHostTest, RestartedFollowerOfIdleGroupCatchesUpFromEvictedEntries) {
  start_cluster({.replication = {.cached_entry_bytes = 1}});
  cluster->crash_server(kServer3);
  ASSERT_TRUE(cluster->commit_commands(50));
  run_for(1s);
  cluster->start_server(kServer3);
  expect_convergence();
  EXPECT_GT(cluster->sum_counter(&Counters::log_reads), 0);
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 0);
}

TEST_F(ReplicaHostTest, AllServersRestartWithOtherShardCounts) {
  start_cluster({.group_count = 5});
  for (std::uint32_t group = 0; group < 5; ++group) {
    ASSERT_TRUE(cluster->commit_commands(3, GroupId{group}));
  }
  for (const ServerId server : cluster->get_servers()) {
    cluster->crash_server(server, simulation::CrashKind::kPowerLoss);
  }
  for (const ServerId server : cluster->get_servers()) {
    cluster->start_server(server, to_underlying(server) + 1);
  }
  expect_convergence();
  for (std::uint32_t group = 0; group < 5; ++group) {
    EXPECT_GE(cluster->get_replica(kServer1, GroupId{group}).get_applied_index(), 5);
  }
}

class SnapshotTest : public ClusterTest {
 protected:
  // Leaves server 3 down, and behind the compacted logs of the others.
  void compact_without_server3(std::uint64_t seed = 1) {
    ClusterOptions options = make_tiny_options();
    options.seed = seed;
    start_cluster(options);
    cluster->crash_server(kServer3);
    ASSERT_TRUE(cluster->commit_commands(100));
    run_for(1s);
  }

  bool wait_for_transfer_start() {
    return cluster->wait_until([&] { return cluster->sum_counter(&Counters::snapshots_sent) > 0; });
  }
};

TEST_F(SnapshotTest, DeadFollowerDoesNotPinTheLogAndCatchesUpBySnapshot) {
  compact_without_server3();
  EXPECT_GT(cluster->get_host(kServer1).get_counters().log_compactions, 0);
  cluster->start_server(kServer3);
  expect_convergence();
  ASSERT_TRUE(cluster->commit_commands(3));
  expect_convergence();
  EXPECT_EQ(cluster->get_host(kServer3).get_counters().snapshots_installed, 1);
}

TEST_F(SnapshotTest, SurvivesPowerLossAtAnyPointOfTheTransfer) {
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    compact_without_server3(step);
    cluster->start_server(kServer3);
    ASSERT_TRUE(wait_for_transfer_start());
    run_for(step * 200us);
    cluster->crash_server(kServer3, simulation::CrashKind::kPowerLoss);
    cluster->start_server(kServer3);
    ASSERT_TRUE(cluster->commit_commands(1));
    expect_convergence();
    EXPECT_THAT(cluster->get_violations(), testing::IsEmpty());
  }
}

TEST_F(SnapshotTest, NewLeaderRestartsAnInterruptedTransfer) {
  compact_without_server3();
  cluster->start_server(kServer3);
  ASSERT_TRUE(wait_for_transfer_start());
  run_for(2ms);
  cluster->crash_server(kServer1);
  ASSERT_TRUE(cluster->commit_commands(1));
  EXPECT_EQ(cluster->get_host(kServer2).get_counters().snapshots_sent, 1);
  EXPECT_EQ(cluster->get_host(kServer3).get_counters().snapshots_installed, 1);
}

}  // namespace
}  // namespace tetherfs::replication
