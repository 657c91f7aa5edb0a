#include <utility>

#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;
using simulation::CrashKind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr ServerId kNoServer{};
constexpr ServerId kServer4{4};
constexpr ServerId kServer5{5};

// Servers 4 and 5 start without replicas, and every log is compacted.
class MoveTest : public ClusterTest {
 protected:
  void start_with_spares(ClusterOptions options = make_tiny_options()) {
    options.server_count = 5;
    options.spare_server_count = 2;
    start_cluster(options);
    for (std::uint32_t group = 0; group < options.group_count; ++group) {
      ASSERT_TRUE(cluster->commit_commands(70, GroupId{group}));
    }
    run_for(1s);
  }

  // A snapshot of one group then takes about two seconds.
  static ClusterOptions make_slow_snapshot_options() {
    ClusterOptions options = make_tiny_options();
    options.replication.snapshot_bytes_per_second = 500;
    return options;
  }

  void start_move(ServerId add_server, ServerId remove_server, GroupId group = kGroup) {
    cluster->start_move(group, add_server, remove_server);
    cluster->deliver_map_to_all();
  }

  void finish_move(GroupId group = kGroup) {
    ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(group); }));
    cluster->finish_move(group);
    cluster->deliver_map_to_all();
  }

  proto::Membership get_membership() {
    return cluster->get_replica(cluster->find_leader().value()).get_applied_membership();
  }

  void expect_deleted(ServerId server) {
    run_for(1s);
    EXPECT_FALSE(cluster->has_replica(server));
    EXPECT_FALSE(cluster->has_cells(server));
  }
};

TEST_F(MoveTest, ReplacesAFollowerAndEndsItsLinks) {
  start_with_spares();
  start_move(kServer4, kServer3);
  finish_move();
  expect_convergence();
  EXPECT_THAT(get_membership().voters(), UnorderedElementsAre(1, 2, 4));
  EXPECT_EQ(cluster->get_replica(kServer4).get_status().stored_bytes(),
            cluster->get_replica(kServer1).get_status().stored_bytes());
  EXPECT_EQ(cluster->sum_counter(&Counters::elections_won), 1);
  expect_deleted(kServer3);

  const std::uint64_t batch_count = cluster->get_host(kServer3).get_counters().peer_batches_sent;
  run_for(1s);
  EXPECT_EQ(cluster->get_host(kServer3).get_counters().peer_batches_sent, batch_count);
  EXPECT_FALSE(cluster->get_host(kServer1).is_peer_alive(kServer3));
}

// Without a move, this group would leave its inactive leader in the last step, after 700 ms.
TEST_F(MoveTest, InactiveLeaderHandsOverAsSoonAsItsReplacementVotes) {
  constexpr GroupId kLastGroup{7};
  start_with_spares({.group_count = 8});
  ASSERT_EQ(cluster->find_leader(kLastGroup), kServer2);
  cluster->set_server_state(kServer2, proto::ServerInfo::REMOVING);
  start_move(kServer4, kServer2, kLastGroup);
  ASSERT_TRUE(cluster->wait_until([&] {
    return cluster->get_replica(kServer2, kLastGroup).get_applied_membership().voters_size() == 4;
  }));
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kLastGroup); }, 100ms));
}

TEST_F(MoveTest, TargetIsPromotedWithinHalfATickOfTheRemovalOfADeadSource) {
  start_with_spares();
  cluster->crash_server(kServer3);
  start_move(kServer4, kServer3);
  ASSERT_TRUE(cluster->wait_until([&] { return get_membership().voters_size() == 2; }));
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); },
                                  ReplicationOptions{}.tick_interval / 2));
}

TEST_F(MoveTest, ReplacesEveryInitialMember) {
  start_with_spares();
  for (const auto& [added, removed] :
       {std::pair(kServer4, kServer1), {kServer5, kServer2}, {kNoServer, kServer3}}) {
    start_move(added, removed);
    finish_move();
    ASSERT_TRUE(cluster->commit_commands(3));
  }
  expect_convergence();
  EXPECT_THAT(get_membership().voters(), UnorderedElementsAre(4, 5));
}

TEST_F(MoveTest, AddedServersNeverFormAGroupOfTheirOwn) {
  start_with_spares();
  for (const ServerId server : {kServer1, kServer2, kServer3}) cluster->crash_server(server);
  start_move(kServer4, kServer1);
  start_move(kServer5, kServer1);
  run_for(5s);
  for (const ServerId server : {kServer4, kServer5}) {
    EXPECT_EQ(cluster->get_replica(server).get_status().term(), 0);
  }
}

TEST_F(MoveTest, ServerThatWasDownWhileItWasReplacedCleansUp) {
  start_with_spares();
  cluster->crash_server(kServer3);
  cluster->start_move(kGroup, kServer4, kServer3);
  for (const ServerId server : {kServer1, kServer2, kServer4}) {
    cluster->deliver_map(server, cluster->get_map());
  }
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
  cluster->start_server(kServer3);
  run_for(5s);
  EXPECT_EQ(cluster->get_replica(kServer1).get_status().term(), 1);
  finish_move();
  expect_deleted(kServer3);
}

// With the vote of server 3's new and empty replica, server 2 would lead without the later entries.
TEST_F(MoveTest, ServerThatIsAddedAgainDoesNotVoteAsItsDeletedReplica) {
  start_with_spares();
  cluster->crash_server(kServer2);
  start_move(kServer4, kServer3);
  finish_move();
  ASSERT_TRUE(cluster->commit_commands(3));
  expect_deleted(kServer3);

  cluster->crash_server(kServer1);
  cluster->crash_server(kServer4);
  start_move(kServer3, kNoServer);
  cluster->start_server(kServer2);
  run_for(5s);
  EXPECT_EQ(cluster->sum_counter(&Counters::elections_won), 0);

  cluster->start_server(kServer1);
  cluster->start_server(kServer4);
  finish_move();
  expect_convergence();
}

TEST_F(MoveTest, LeaderWithAnOlderMapDoesNotResumeACancelledMove) {
  start_with_spares();
  cluster->crash_server(kServer4);
  start_move(kServer4, kServer3);
  run_for(1s);
  cluster->start_move(kGroup, kNoServer, kNoServer);
  cluster->deliver_map(kServer1, cluster->get_map());
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
  cluster->crash_server(kServer1);
  cluster->start_server(kServer4);
  run_for(5s);
  EXPECT_THAT(get_membership().voters(), ElementsAre(1, 2, 3));
  EXPECT_THAT(get_membership().learners(), IsEmpty());
}

TEST_F(MoveTest, SurvivesPowerLossAtAnyPointOfADeletion) {
  for (int step = 0; step < 40; ++step) {
    SCOPED_TRACE(step);
    ClusterOptions options = make_tiny_options();
    options.seed = step;
    start_with_spares(options);
    start_move(kServer4, kServer3);
    finish_move();
    run_for(step * 100us);
    cluster->crash_server(kServer3, CrashKind::kPowerLoss);
    const bool is_added_again = step % 2 == 0;
    if (is_added_again) start_move(kServer3, kServer2);
    cluster->start_server(kServer3, 2);
    if (is_added_again) finish_move();
    expect_deleted(is_added_again ? kServer2 : kServer3);
    expect_convergence();
    EXPECT_THAT(cluster->get_violations(), IsEmpty());
  }
}

TEST_F(MoveTest, SnapshotsToOneServerKeepToItsLimits) {
  ClusterOptions options = make_slow_snapshot_options();
  options.group_count = 3;
  options.replication.max_concurrent_snapshots = 2;
  start_with_spares(options);
  const runtime::Duration start_time = cluster->get_simulation().get_time();
  for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{2}}) {
    start_move(kServer4, kNoServer, group);
  }
  run_for(1s);
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 2);
  for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{2}}) finish_move(group);
  EXPECT_GT(cluster->get_simulation().get_time() - start_time, 4s);
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 3);
}

TEST_F(MoveTest, SnapshotThatOutlastsTheCompactionDelayIsSentOnceUnderLoad) {
  ClusterOptions options = make_slow_snapshot_options();
  options.replication.max_compaction_delay = 100ms;
  options.replication.raft.max_apply_lag_entries = 1000;  // More than are written per tick.
  start_with_spares(options);
  start_move(kServer4, kServer3);
  for (int round = 0; round < 1000 && !cluster->is_move_complete(kGroup); ++round) {
    ASSERT_TRUE(cluster->commit_commands(10));
  }
  EXPECT_TRUE(cluster->is_move_complete(kGroup));
  EXPECT_EQ(cluster->get_host(kServer4).get_counters().snapshots_installed, 1);
}

TEST_F(MoveTest, SnapshotOutlastsAWriteThatExceedsItsTimeout) {
  const ClusterOptions options = make_slow_snapshot_options();
  start_with_spares(options);
  start_move(kServer4, kServer3);
  run_for(1s);
  cluster->get_store_executor(kServer4).set_paused(true);
  run_for(2 * options.replication.snapshot_timeout);
  cluster->get_store_executor(kServer4).set_paused(false);
  finish_move();
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 1);
}

TEST_F(MoveTest, StalledReceiverDoesNotKeepTheSlotFromAnother) {
  ClusterOptions options = make_slow_snapshot_options();
  options.replication.max_concurrent_snapshots = 1;
  start_with_spares(options);
  cluster->crash_server(kServer3);
  run_for(1s);
  ASSERT_TRUE(cluster->commit_commands(70));
  run_for(1s);
  cluster->start_server(kServer3);
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->sum_counter(&Counters::snapshots_sent); }));
  run_for(1s);
  cluster->get_store_executor(kServer3).set_paused(true);
  start_move(kServer4, kServer3);
  finish_move();
}

TEST_F(MoveTest, StalledSnapshotDoesNotHoldBackTheLog) {
  const ClusterOptions options = make_slow_snapshot_options();
  start_with_spares(options);
  start_move(kServer4, kServer3);
  run_for(1s);
  cluster->get_store_executor(kServer4).set_paused(true);
  ASSERT_TRUE(cluster->commit_commands(70));
  const auto count_compactions = [&] {
    return cluster->get_host(kServer1).get_counters().log_compactions;
  };
  const std::uint64_t compaction_count = count_compactions();
  run_for(4 * options.replication.snapshot_timeout);
  EXPECT_GT(count_compactions(), compaction_count);
}

TEST_F(MoveTest, SnapshotDoesNotHoldBackALogThatUsesTheReserve) {
  ClusterOptions options = make_tiny_options();
  options.replication.snapshot_bytes_per_second = 50;
  options.log.get_available_bytes = [] { return 0; };
  start_with_spares(options);
  cluster->get_host(kServer1).get_context().is_reserve_in_use = [] { return true; };
  start_move(kServer4, kServer3);
  run_for(1s);
  ASSERT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 1);
  const Counters& counters = cluster->get_host(kServer1).get_counters();
  const std::uint64_t compaction_count = counters.log_compactions;
  ASSERT_TRUE(cluster->commit_commands(70));
  run_for(3s);
  ASSERT_EQ(cluster->sum_counter(&Counters::snapshots_installed), 0);
  EXPECT_GT(counters.log_compactions, compaction_count);
}

TEST_F(MoveTest, SnapshotWaitsUntilItFitsAndEndsIfItsSpaceIsTaken) {
  start_with_spares(make_slow_snapshot_options());
  const std::uint64_t stored_bytes = cluster->get_replica(kServer1).get_status().stored_bytes();
  const auto set_free_bytes = [&](std::uint64_t free_bytes) {
    cluster->get_host(kServer4).get_context().get_store_free_bytes = [=] { return free_bytes; };
  };
  set_free_bytes(stored_bytes);
  start_move(kServer4, kServer3);
  run_for(5s);
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 0);
  EXPECT_TRUE(cluster->get_replica(kServer4).get_status().lacks_snapshot_space());

  set_free_bytes(2 * stored_bytes);
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->has_cells(kServer4); }));
  EXPECT_FALSE(cluster->get_replica(kServer4).get_status().lacks_snapshot_space());
  set_free_bytes(0);
  run_for(5s);
  EXPECT_FALSE(cluster->has_cells(kServer4));

  set_free_bytes(2 * stored_bytes);
  finish_move();
}

TEST_F(MoveTest, SnapshotsThatDoNotFitTogetherRunInTurn) {
  ClusterOptions options = make_slow_snapshot_options();
  options.group_count = 2;
  start_with_spares(options);
  const std::uint64_t stored_bytes = cluster->get_replica(kServer1).get_status().stored_bytes();
  for (const GroupId group : {GroupId{0}, GroupId{1}}) {
    cluster->get_host(kServer4, group).get_context().get_store_free_bytes = [=] {
      return 3 * stored_bytes;
    };
    start_move(kServer4, kNoServer, group);
  }
  run_for(1s);
  EXPECT_EQ(cluster->sum_counter(&Counters::snapshots_sent), 1);
  for (const GroupId group : {GroupId{0}, GroupId{1}}) finish_move(group);
}

TEST_F(MoveTest, AbandonedSnapshotLeavesNoCellsAndFreesItsSlots) {
  ClusterOptions options = make_slow_snapshot_options();
  options.replication.max_concurrent_snapshots = 1;
  start_with_spares(options);
  start_move(kServer4, kServer3);
  run_for(1s);
  ASSERT_TRUE(cluster->has_cells(kServer4));
  EXPECT_GT(cluster->get_replica(kServer1).get_status().members(2).snapshot_bytes(), 0);

  // Server 4 does not learn of the cancellation, so only the timeout ends its transfer.
  cluster->start_move(kGroup, kNoServer, kNoServer);
  cluster->deliver_map(kServer1, cluster->get_map());
  run_for(options.replication.snapshot_timeout + 1s);
  EXPECT_FALSE(cluster->has_cells(kServer4));
  start_move(kServer4, kServer3);
  finish_move();
}

TEST_F(MoveTest, LeadershipLeavesADrainedServerAtOnceAndReturnsOnlyWhenItIsActive) {
  start_with_spares();
  cluster->set_server_state(kServer1, proto::ServerInfo::DRAINED);
  cluster->deliver_map_to_all();
  run_for(50ms);
  EXPECT_EQ(cluster->find_leader(), kServer2);

  cluster->crash_server(kServer1);
  cluster->start_server(kServer1);
  run_for(5s);
  cluster->crash_server(kServer2);
  run_for(5s);
  EXPECT_EQ(cluster->find_leader(), kServer3);
  EXPECT_EQ(cluster->get_host(kServer1).get_counters().elections_won, 0);

  cluster->set_server_state(kServer1, proto::ServerInfo::ACTIVE);
  cluster->deliver_map_to_all();
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer1; }));
}

TEST_F(MoveTest, DrainedServerLeadsIfNoOtherCan) {
  start_with_spares();
  cluster->crash_server(kServer2);
  ASSERT_TRUE(cluster->commit_commands(1));
  cluster->crash_server(kServer1);
  cluster->set_server_state(kServer3, proto::ServerInfo::DRAINED);
  cluster->deliver_map_to_all();
  cluster->start_server(kServer2);
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer2; }));
  EXPECT_EQ(cluster->get_host(kServer3).get_counters().elections_won, 1);
}

}  // namespace
}  // namespace tetherfs::replication
