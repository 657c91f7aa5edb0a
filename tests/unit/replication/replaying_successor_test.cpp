// A handover must not choose a voter that has the whole log but has not applied it.
#include "cluster_fixture.h"

namespace tetherfs::replication {
namespace {

using namespace std::chrono_literals;

class ReplayingSuccessorTest : public ClusterTest {
 protected:
  static constexpr int kCommandCount = 400;

  ReplayingSuccessorTest() {
    start_cluster({.replication = {.preferred_leader_delay = 500ms}, .store = {.dirty_bytes = 1}});
  }

  // `server` then applies one entry per store write, each too short to count as a slow disk.
  void create_apply_backlog(ServerId server) {
    cluster->get_store_executor(server).set_latency({20ms, 20ms});
    ASSERT_TRUE(cluster->commit_commands(kCommandCount));
    ASSERT_GT(get_apply_lag(server), kCommandCount / 2);
  }

  LogIndex get_apply_lag(ServerId server) {
    const proto::ReplicaStatus status = cluster->get_replica(server).get_status();
    return status.last_index() - status.applied_index();
  }

  // Returns the apply lag of the first server that wins an election after the current leader.
  LogIndex wait_for_successor() {
    const ServerId leader = cluster->find_leader().value();
    const auto get_known_leader = [&] {
      return cluster->get_replica(leader).get_leader().value_or(leader);
    };
    EXPECT_TRUE(cluster->wait_until([&] { return get_known_leader() != leader; }));
    return get_apply_lag(get_known_leader());
  }

  void set_server_state(ServerId server, proto::ServerInfo::State state) {
    cluster->set_server_state(server, state);
    cluster->deliver_map_to_all();
  }
};

TEST_F(ReplayingSuccessorTest, DrainedLeaderPrefersAVoterThatHasAppliedTheLog) {
  create_apply_backlog(kServer2);
  set_server_state(kServer1, proto::ServerInfo::DRAINED);
  EXPECT_LT(wait_for_successor(), kCommandCount / 4);
}

TEST_F(ReplayingSuccessorTest, LeadershipReturnsOnlyAfterThePreferredLeaderHasAppliedTheLog) {
  set_server_state(kServer1, proto::ServerInfo::DRAINED);
  ASSERT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer2; }));
  create_apply_backlog(kServer1);
  set_server_state(kServer1, proto::ServerInfo::ACTIVE);
  EXPECT_LT(wait_for_successor(), kCommandCount / 4);
  EXPECT_TRUE(cluster->wait_until([&] { return cluster->find_leader() == kServer1; }));
}

TEST_F(ReplayingSuccessorTest, DrainedLeaderLeavesAlthoughEveryVoterIsReplaying) {
  cluster->get_store_executor(kServer3).set_latency({20ms, 20ms});
  create_apply_backlog(kServer2);
  set_server_state(kServer1, proto::ServerInfo::DRAINED);
  EXPECT_GT(wait_for_successor(), kCommandCount / 4);
}

}  // namespace
}  // namespace tetherfs::replication
