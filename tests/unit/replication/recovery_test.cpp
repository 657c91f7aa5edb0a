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
constexpr Term kRecoveryTerm = 1000;

proto::ForceRecoveryRequest make_recovery_request(ServerId survivor,
                                                  const std::vector<ServerId>& learners,
                                                  Term term = kRecoveryTerm) {
  proto::ForceRecoveryRequest request;
  *request.mutable_membership() = raft::make_membership({&survivor, 1}, learners);
  request.mutable_membership()->set_recovery_term(term);
  return request;
}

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

  // Every server runs, and yet `server` refuses to end its comparison.
  void expect_lost_majority(ServerId server) {
    run_for(10s);
    const proto::ReplicaStatus status = cluster->get_replica(server).get_status();
    EXPECT_TRUE(status.is_comparing_logs());
    EXPECT_THAT(status.awaited_servers(), IsEmpty());
    for (const ServerId member : cluster->get_servers()) {
      const LogIndex commit_index = cluster->get_replica(member).get_status().commit_index();
      cluster->start_proposal(member, kGroup);
      run_for(1s);
      EXPECT_EQ(cluster->get_replica(member).get_status().commit_index(), commit_index);
    }
  }

  Result<void> force_recovery(ServerId survivor, const std::vector<ServerId>& learners,
                              Term term = kRecoveryTerm) {
    const proto::ForceRecoveryRequest request = make_recovery_request(survivor, learners, term);
    const Result<void> status = cluster->get_replica(survivor).force_recovery(request);
    if (status) {
      cluster->follow_forced_recovery(kGroup, request.membership());
      cluster->deliver_map_to_all();
    }
    return status;
  }

  // Only `receivers` learn the new maps.
  void run_move(ServerId added, ServerId removed, const std::vector<ServerId>& receivers) {
    cluster->start_move(kGroup, added, removed);
    for (const ServerId server : receivers) cluster->deliver_map(server, cluster->get_map());
    ASSERT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
    cluster->finish_move(kGroup);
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

// The third server cannot know whether the other two have committed without it, even as the leader.
TEST_F(RecoveryTest, TwoWipedDisksOfThreeNeedAForcedRecovery) {
  for (const ServerId survivor : {kServer1, kServer3}) {
    start_cluster();
    ASSERT_TRUE(cluster->commit_commands(5));
    run_for(1s);
    const std::vector<ServerId> wiped = {kServer2, survivor == kServer1 ? kServer3 : kServer1};
    for (const ServerId server : wiped) wipe_disk(server);
    for (const ServerId server : wiped) cluster->start_server(server);
    expect_lost_majority(kServer2);

    ASSERT_TRUE(force_recovery(survivor, wiped));
    expect_recovery();
    EXPECT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
    EXPECT_THAT(cluster->get_violations(), IsEmpty());
  }
}

TEST_F(RecoveryTest, ClusterWhoseDisksAreAllCopiesNeedsAForcedRecovery) {
  for (const std::uint32_t server_count : {1, 3}) {
    start_cluster({.server_count = server_count});
    ASSERT_TRUE(cluster->commit_commands(5));
    crash_all_servers();
    for (const ServerId server : cluster->get_servers()) {
      cluster->mark_disk_old(server);
      cluster->start_server(server);
    }
    expect_lost_majority(kServer1);
    ASSERT_TRUE(force_recovery(kServer1,
                               {cluster->get_servers().begin() + 1, cluster->get_servers().end()}));
    expect_recovery();
    EXPECT_THAT(cluster->get_violations(), IsEmpty());
  }
}

// After a forced recovery, server 2 is promoted before the other learners have compared their logs.
// The parameter is the replica count.
class LateLearnersTest : public RecoveryTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  void SetUp() override {
    start_cluster({.server_count = GetParam()});
    ASSERT_TRUE(cluster->commit_commands(5));
    crash_all_servers();
    for (const ServerId server : cluster->get_servers()) cluster->mark_disk_old(server);
    for (const ServerId server : {kServer1, kServer2}) cluster->start_server(server);
    run_for(1s);
    ASSERT_TRUE(force_recovery(kServer1,
                               {cluster->get_servers().begin() + 1, cluster->get_servers().end()}));
    ASSERT_TRUE(cluster->wait_until([&] {
      return cluster->get_replica(kServer2).get_status().membership().voters_size() == 2;
    }));
    ASSERT_TRUE(cluster->commit_commands(5));
  }

  void start_stopped_servers() {
    for (const ServerId server : cluster->get_servers()) {
      if (!cluster->is_running(server)) cluster->start_server(server);
    }
  }
};

TEST_P(LateLearnersTest, RecoverFromBothVotersInANewTerm) {
  const Term term = cluster->get_replica(kServer1).get_status().term();
  start_stopped_servers();
  expect_recovery();
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->is_move_complete(kGroup); }));
  EXPECT_GT(cluster->get_replica(kServer1).get_status().term(), term);
}

// Server 2 and a learner could have committed that learner's promotion, and further entries.
TEST_P(LateLearnersTest, KeepWaitingIfAVoterIsWiped) {
  wipe_disk(kServer2);
  start_stopped_servers();
  expect_lost_majority(kServer2);
  expect_lost_majority(kServer3);
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, LateLearnersTest, testing::Values(4, 5));

TEST_F(RecoveryTest, GroupWhoseCopiesAreAllEmptyNeverRestarts) {
  start_cluster();
  for (const ServerId server : cluster->get_servers()) wipe_disk(server);
  for (const ServerId server : cluster->get_servers()) cluster->start_server(server);
  expect_lost_majority(kServer1);
}

TEST_F(RecoveryTest, MinorityOfWipedDisksNeedsNoForcedRecovery) {
  for (const std::uint32_t server_count : {2, 5}) {
    start_cluster({.server_count = server_count});
    ASSERT_TRUE(cluster->commit_commands(5));
    for (std::uint32_t id = 1; id <= server_count / 2; ++id) wipe_disk(ServerId{id});
    for (std::uint32_t id = 1; id <= server_count / 2; ++id) cluster->start_server(ServerId{id});
    expect_recovery();
    EXPECT_THAT(cluster->get_violations(), IsEmpty());
  }
}

// Servers 1 and 2 could have removed server 4 and committed entries that 3 and 4 never received.
TEST_F(RecoveryTest, TwoWipedDisksOfFourMayHaveBeenAQuorumOfTheNextMembership) {
  start_cluster({.server_count = 4});
  ASSERT_TRUE(cluster->commit_commands(5));
  crash_all_servers();
  for (const ServerId server : {kServer1, kServer2}) wipe_disk(server);
  for (const ServerId server : cluster->get_servers()) cluster->start_server(server);
  expect_lost_majority(kServer1);
}

TEST_F(RecoveryTest, ForcedRecoveryDropsDeadVoters) {
  start_cluster();
  ASSERT_TRUE(cluster->commit_commands(5));
  run_for(1s);
  for (const ServerId server : {kServer1, kServer2}) cluster->crash_server(server);
  run_for(1s);
  ASSERT_TRUE(force_recovery(kServer3, {}));
  expect_recovery();
}

// Servers 1 and 2 return with their data before the map reflects the recovery.
TEST_F(RecoveryTest, DroppedVotersNeitherDeposeTheSurvivorNorKeepServing) {
  start_cluster();
  ASSERT_TRUE(cluster->commit_commands(5));
  run_for(1s);
  for (const ServerId server : {kServer1, kServer2}) cluster->crash_server(server);
  run_for(1s);
  ASSERT_TRUE(cluster->get_replica(kServer3).force_recovery(make_recovery_request(kServer3, {})));
  ASSERT_TRUE(cluster->commit_commands(5));
  const std::optional<Term> term = cluster->get_replica(kServer3).get_leader_term();

  for (const ServerId server : {kServer1, kServer2}) cluster->start_server(server);
  run_for(10s);
  EXPECT_EQ(cluster->get_replica(kServer3).get_leader_term(), term);
  for (const ServerId server : {kServer1, kServer2}) {
    EXPECT_EQ(cluster->get_replica(server).get_leader_term(), std::nullopt);
  }
  EXPECT_TRUE(cluster->commit_commands(1));
  EXPECT_THAT(cluster->get_violations(), IsEmpty());
}

TEST_F(RecoveryTest, ForcedRecoveryIsRefusedWhileTheGroupServes) {
  start_cluster();
  EXPECT_TRUE(force_recovery(kServer1, {}).has_error(Error::kConflict));
  EXPECT_TRUE(force_recovery(kServer2, {}).has_error(Error::kConflict));
  EXPECT_TRUE(force_recovery(kServer1, {}, 1).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(force_recovery(kServer1, {kServer1}).has_error(Error::kInvalidArgument));
  expect_recovery();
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

// Servers 2 and 3 never learn the maps that replace them, and their logs name no later member. The
// parameter says whether the wiped server has the current map or the initial one.
class RemovedReplicasTest : public RecoveryTest, public testing::WithParamInterface<bool> {};

TEST_P(RemovedReplicasTest, FormNoMajorityWithAWipedVoter) {
  start_cluster({.server_count = 5, .spare_server_count = 2});
  const std::vector<ServerId> receivers = {kServer1, kServer4, kServer5};
  run_move({}, kServer2, receivers);
  run_move({}, kServer3, receivers);
  run_move(kServer4, {}, receivers);
  run_move(kServer5, {}, receivers);
  ASSERT_TRUE(cluster->commit_commands(5));
  crash_all_servers();
  wipe_disk(kServer1);
  if (GetParam()) cluster->deliver_map(kServer1, cluster->get_map());
  for (const ServerId server : {kServer1, kServer2, kServer3}) cluster->start_server(server);
  run_for(10s);
  EXPECT_TRUE(cluster->get_replica(kServer1).get_status().is_comparing_logs());

  cluster->deliver_map(kServer1, cluster->get_map());
  for (const ServerId server : {kServer4, kServer5}) cluster->start_server(server);
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(WithCurrentMap, RemovedReplicasTest, testing::Bool());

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
