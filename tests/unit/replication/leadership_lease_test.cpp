#include "cluster_fixture.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

// Server 1 has just renewed its lease. All durations are virtual time.
class LeadershipLeaseTest : public ClusterTest {
 protected:
  LeadershipLeaseTest() {
    start_cluster({.are_leases_enabled = true});
    run_for(1s);
    EXPECT_TRUE(run_barrier());
  }

  Result<void> run_barrier() {
    std::optional<Result<void>> result;
    cluster->start_barrier(kServer1, kGroup, &result);
    EXPECT_TRUE(cluster->wait_until([&] { return result.has_value(); }));
    return result.value();
  }

  runtime::MonotonicTime get_time() {
    return cluster->get_process(kServer2).get_loop().get_monotonic_time();
  }

  Replica& wait_for_successor() {
    EXPECT_TRUE(
        cluster->wait_until([&] { return cluster->find_leader().value_or(kServer1) != kServer1; }));
    return cluster->get_replica(cluster->find_leader().value());
  }

  void set_state_of_server_1(proto::ServerInfo::State state) {
    cluster->set_server_state(kServer1, state);
    cluster->deliver_map_to_all();
  }
};

TEST_F(LeadershipLeaseTest, SteadyReadsNeverWaitForARound) {
  const std::uint64_t message_count = cluster->sum_counter(&Counters::raft_messages_sent);
  for (int read_count = 0; read_count < 1000; ++read_count) {
    ASSERT_TRUE(run_barrier());
    run_for(1ms);
  }
  EXPECT_EQ(cluster->sum_counter(&Counters::lease_reads), 1000);
  EXPECT_LE(cluster->sum_counter(&Counters::raft_messages_sent) - message_count, 4 * 21);
}

TEST_F(LeadershipLeaseTest, CommitRenewsTheLease) {
  run_for(1s);
  ASSERT_TRUE(cluster->commit_commands(1));
  ASSERT_TRUE(run_barrier());
  EXPECT_EQ(cluster->sum_counter(&Counters::lease_reads), 1);
}

TEST_F(LeadershipLeaseTest, LeaseEndsDuringAPause) {
  cluster->isolate_server(kServer1);
  cluster->get_process(kServer1).pause();
  run_for(kReadLeaseDuration);
  cluster->get_process(kServer1).resume();
  EXPECT_TRUE(run_barrier().has_error(Error::kNotLeader));
}

TEST_F(LeadershipLeaseTest, LeaseEndsWhenOnlyTheWallClockShowsAPause) {
  cluster->isolate_server(kServer1);
  cluster->get_process(kServer1).get_clock().set_wall_offset(kReadLeaseDuration);
  EXPECT_TRUE(run_barrier().has_error(Error::kNotLeader));
}

TEST_F(LeadershipLeaseTest, SuccessorOfALiveLeaderWaitsForItsLeases) {
  const runtime::MonotonicTime proof_time =
      cluster->get_replica(kServer1).get_leadership_proof_time();
  cluster->isolate_server(kServer1);
  for (const ServerId server : {kServer2, kServer3})
    cluster->get_host(server).on_connection_closed({kServer1, 0});
  const Replica& successor = wait_for_successor();
  EXPECT_GE(get_time() - proof_time, add_drift_margin(kReadLeaseDuration));
  EXPECT_LT(get_time() - proof_time, 120ms);
  EXPECT_GE(successor.get_earlier_lease_expiry() - proof_time, add_drift_margin(kMaxLeaseDuration));
  EXPECT_LT(successor.get_earlier_lease_expiry() - proof_time, 450ms);
}

TEST_F(LeadershipLeaseTest, RestartedVotersAssumeALease) {
  const runtime::MonotonicTime proof_time =
      cluster->get_replica(kServer1).get_leadership_proof_time();
  cluster->isolate_server(kServer1);
  for (const ServerId server : {kServer2, kServer3}) {
    cluster->crash_server(server);
    cluster->start_server(server);
  }
  EXPECT_GE(wait_for_successor().get_earlier_lease_expiry() - proof_time, kMaxLeaseDuration);
}

TEST_F(LeadershipLeaseTest, SuccessorOfATransferDoesNotWait) {
  set_state_of_server_1(proto::ServerInfo::DRAINED);
  run_for(kMaxLeaseDuration / 2);
  ASSERT_TRUE(cluster->commit_commands(1));
  ASSERT_EQ(cluster->find_leader(), kServer1);
  const Replica& successor = wait_for_successor();
  EXPECT_LE(successor.get_earlier_lease_expiry(), get_time());
}

TEST_F(LeadershipLeaseTest, LeasesResumeAfterATransferIsGivenUp) {
  set_state_of_server_1(proto::ServerInfo::DRAINED);
  run_for(50ms);
  set_state_of_server_1(proto::ServerInfo::ACTIVE);
  ASSERT_TRUE(run_barrier() && run_barrier());
  EXPECT_EQ(cluster->sum_counter(&Counters::lease_reads), 0);
  run_for(2s);
  ASSERT_TRUE(run_barrier() && run_barrier());
  EXPECT_EQ(cluster->sum_counter(&Counters::lease_reads), 1);
}

}  // namespace
}  // namespace tetherfs::replication
