// Servers that return with an empty or an old disk.
#include "base/planted_bug.h"
#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr ServerId kServer4{4};
constexpr ServerId kServer5{5};

class RecoveryTest : public ClusterTest {
 protected:
  void crash_all_servers() {
    for (const ServerId server : cluster->get_servers()) {
      if (cluster->is_running(server)) cluster->crash_server(server);
    }
  }

  void wipe_disk(ServerId server) {
    if (cluster->is_running(server)) cluster->crash_server(server);
    cluster->restore_disk(server, cluster->make_empty_disk());
    cluster->mark_disk_old(server);
  }

  // Only servers 1 and 2 have the last commands. Then server 2 loses its disk, and 1 is down.
  void lose_second_newest_copy() {
    start_cluster();
    cluster->crash_server(kServer3);
    ASSERT_TRUE(cluster->commit_commands(5));
    crash_all_servers();
    wipe_disk(kServer2);
    cluster->start_server(kServer2);
    cluster->start_server(kServer3);
    run_for(10s);
  }

  void expect_recovery() {
    expect_convergence();
    EXPECT_TRUE(cluster->wait_until([&] { return cluster->count_old_disks() == 0; }));
    EXPECT_TRUE(cluster->commit_commands(1));
  }
};

TEST_F(RecoveryTest, WipedFollowerCatchesUpWithoutAnElection) {
  start_cluster(make_tiny_options());
  ASSERT_TRUE(cluster->commit_commands(50));
  const std::optional<Term> term = cluster->get_replica(kServer1).get_leader_term();
  wipe_disk(kServer2);
  cluster->start_server(kServer2);
  expect_recovery();
  EXPECT_EQ(cluster->get_replica(kServer1).get_leader_term(), term);
}

TEST_F(RecoveryTest, GroupWaitsForTheOnlyServerWithTheNewestData) {
  lose_second_newest_copy();
  EXPECT_EQ(cluster->find_leader(), std::nullopt);
  EXPECT_THAT(cluster->get_replica(kServer2).get_status().awaited_servers(), ElementsAre(1));

  cluster->crash_server(kServer2, simulation::CrashKind::kPowerLoss);
  cluster->start_server(kServer2);
  run_for(10s);
  EXPECT_EQ(cluster->find_leader(), std::nullopt);

  cluster->start_server(kServer1);
  expect_recovery();
}

#ifdef TETHERFS_PLANTED_BUGS
TEST_F(RecoveryTest, VoteAfterDataLossIsDetected) {
  planted_bug = PlantedBug::kVoteAfterDataLoss;
  lose_second_newest_copy();
  planted_bug = PlantedBug::kNone;
  ASSERT_TRUE(cluster->commit_commands(1));
  EXPECT_THAT(cluster->take_violations(), testing::Contains("an acknowledged index was reused"));
}
#endif

TEST_F(RecoveryTest, WipedReplicaConfirmsNeitherCommitNorBarrier) {
  start_cluster();
  cluster->crash_server(kServer3);
  wipe_disk(kServer2);
  cluster->start_server(kServer2);
  std::optional<Result<void>> proposal;
  std::optional<Result<void>> barrier;
  cluster->start_proposal(kServer1, kGroup, &proposal);
  cluster->start_barrier(kServer1, kGroup, &barrier);
  run_for(10s);
  EXPECT_FALSE(proposal && proposal->has_value());
  EXPECT_FALSE(barrier && barrier->has_value());
  cluster->start_server(kServer3);
  expect_recovery();
}

TEST_F(RecoveryTest, TwoWipedDisksOfThreeRecoverFromTheThird) {
  start_cluster();
  ASSERT_TRUE(cluster->commit_commands(5));
  run_for(1s);
  for (const ServerId server : {kServer1, kServer2}) wipe_disk(server);
  for (const ServerId server : {kServer1, kServer2}) cluster->start_server(server);
  expect_recovery();
}

TEST_F(RecoveryTest, ClusterWhoseDisksAreAllCopiesStarts) {
  for (const std::uint32_t server_count : {1, 3}) {
    start_cluster({.server_count = server_count});
    ASSERT_TRUE(cluster->commit_commands(5));
    crash_all_servers();
    for (const ServerId server : cluster->get_servers()) {
      cluster->mark_disk_old(server);
      cluster->start_server(server);
    }
    expect_recovery();
    EXPECT_THAT(cluster->get_violations(), IsEmpty());
  }
}

TEST_F(RecoveryTest, GroupWhoseCopiesAreAllEmptyNeverRestarts) {
  start_cluster();
  for (const ServerId server : cluster->get_servers()) wipe_disk(server);
  for (const ServerId server : cluster->get_servers()) cluster->start_server(server);
  run_for(10s);
  const proto::ReplicaStatus status = cluster->get_replica(kServer1).get_status();
  EXPECT_TRUE(status.is_comparing_logs());
  EXPECT_THAT(status.awaited_servers(), IsEmpty());
  EXPECT_EQ(cluster->find_leader(), std::nullopt);
}

TEST_F(RecoveryTest, IntactMajorityOfFiveSufficesInANewTerm) {
  start_cluster({.server_count = 5});
  ASSERT_TRUE(cluster->commit_commands(5));
  const Term term = cluster->get_replica(kServer1).get_status().term();
  cluster->crash_server(kServer5);
  wipe_disk(kServer4);
  cluster->start_server(kServer4);
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->count_old_disks() == 0; }));
  EXPECT_GT(cluster->get_replica(kServer4).get_status().term(), term);
  cluster->crash_server(kServer3);
  EXPECT_TRUE(cluster->commit_commands(1));
}

// Servers 2 and 3 never learn the maps that replace them, and their logs name no later member.
TEST_F(RecoveryTest, RemovedReplicasFormNoMajorityWithAWipedVoter) {
  start_cluster({.server_count = 5, .spare_server_count = 2});
  const std::vector<std::pair<ServerId, ServerId>> moves = {
      {{}, kServer2}, {{}, kServer3}, {kServer4, {}}, {kServer5, {}}};
  for (const auto& [added, removed] : moves) {
    cluster->start_move(kGroup, added, removed);
    for (const ServerId server : {kServer1, kServer4, kServer5}) {
      cluster->deliver_map(server, cluster->get_map());
    }
    ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
    cluster->finish_move(kGroup);
  }
  ASSERT_TRUE(cluster->commit_commands(5));
  crash_all_servers();
  wipe_disk(kServer1);
  cluster->deliver_map(kServer1, cluster->get_map());
  for (const ServerId server : {kServer1, kServer2, kServer3}) cluster->start_server(server);
  run_for(10s);
  EXPECT_TRUE(cluster->get_replica(kServer1).get_status().is_comparing_logs());

  for (const ServerId server : {kServer4, kServer5}) cluster->start_server(server);
  expect_recovery();
}

// The rollback leaves no local evidence. With a restart in between, it lowers the boot count.
class SilentRollbackTest : public RecoveryTest, public testing::WithParamInterface<bool> {};

TEST_P(SilentRollbackTest, IsReportedByAPeerBeforeTheServerVotes) {
  start_cluster();
  cluster->crash_server(kServer3);
  const DiskImage image = cluster->capture_disk(kServer2);
  if (GetParam()) {
    cluster->crash_server(kServer2);
    cluster->start_server(kServer2);
  }
  ASSERT_TRUE(cluster->commit_commands(5));
  run_for(2s);
  crash_all_servers();
  cluster->restore_disk(kServer2, image);
  for (const ServerId server : {kServer2, kServer3, kServer1}) cluster->start_server(server);
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->count_old_disks() == 1; }, 1s));
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(WithRestart, SilentRollbackTest, testing::Bool());

}  // namespace
}  // namespace tetherfs::replication
