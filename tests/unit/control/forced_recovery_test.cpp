#include "control/forced_recovery.h"

#include <memory>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/group_placement.h"
#include "protocol/history.h"

namespace tetherfs::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One group of five, without a leader, whose logs all end at index 10 of term 1.
class ForcedRecoveryPlanTest : public testing::Test {
 protected:
  ForcedRecoveryPlanTest() {
    const std::vector<std::uint32_t> ids = {1, 2, 3, 4, 5};
    health_.groups.push_back({.placement = protocol::make_placement(GroupId{}, ids)});
    for (const std::uint32_t id : ids) {
      ServerHealth& server = health_.servers.emplace_back();
      server.info.set_id(id);
      proto::ReplicaStatus& replica = *server.status.add_replicas();
      replica.set_last_term(1);
      replica.set_last_index(10);
      replica.mutable_membership()->mutable_voters()->Assign(ids.begin(), ids.end());
    }
  }

  proto::ReplicaStatus& get_replica(std::uint32_t server) {
    return *health_.servers[server - 1].status.mutable_replicas(0);
  }

  void stop_servers(const std::set<std::uint32_t>& servers) {
    for (const std::uint32_t server : servers) {
      health_.servers[server - 1].error = Error::kUnavailable;
      health_.servers[server - 1].status.Clear();
    }
  }

  ForcedRecoveryPlan plan_without(const std::set<std::uint32_t>& lost_servers) {
    stop_servers(lost_servers);
    return plan_forced_recovery(health_, lost_servers);
  }

  ClusterHealth health_{.map = std::make_shared<const proto::ClusterMap>()};
};

TEST_F(ForcedRecoveryPlanTest, GroupWithAnIntactMajorityIsLeftToItsElection) {
  EXPECT_THAT(plan_without({4, 5}).recoveries, IsEmpty());
}

TEST_F(ForcedRecoveryPlanTest, MostRecentLogSurvivesAndTheOthersBecomeLearners) {
  get_replica(1).set_last_index(20);
  get_replica(2).set_last_term(2);
  get_replica(2).set_is_recovering(true);
  get_replica(3).set_term(5'000'000);
  const ForcedRecoveryPlan plan = plan_without({4, 5});
  ASSERT_EQ(plan.recoveries.size(), 1);
  const proto::Membership& membership = plan.recoveries.front().membership;
  EXPECT_THAT(membership.voters(), ElementsAre(2));
  EXPECT_THAT(membership.learners(), ElementsAre(1, 3));
  const proto::Request request =
      make_recovery_request(plan.recoveries.front(), make_child_map(health_, 0));
  EXPECT_EQ(request.force_recovery().membership().recovery_term(),
            5'000'000 + protocol::kHistorySpan);
}

TEST_F(ForcedRecoveryPlanTest, RestoredLogThatLacksTheRecoveryOfAnIntactOneLoses) {
  get_replica(1).set_last_term(5000);
  for (const std::uint32_t server : {1, 2}) get_replica(server).set_is_recovering(true);
  for (const std::uint32_t server : {2, 3}) {
    get_replica(server).set_last_term(1000);
    get_replica(server).mutable_membership()->set_recovery_term(1000);
  }
  EXPECT_EQ(plan_without({4, 5}).recoveries.at(0).survivor, ServerId{3});
  get_replica(2).set_last_index(20);
  EXPECT_EQ(plan_without({4, 5}).recoveries.at(0).survivor, ServerId{2});
}

// Without a membership entry, each log reports the initial_recovery_term of the current map.
TEST_F(ForcedRecoveryPlanTest, DiscardedLogOfARecreatedGroupLosesWhateverItsClockShowed) {
  const protocol::HistoryId id = protocol::make_history_id(0, 0);
  for (const std::uint32_t server : {1, 2, 3}) {
    get_replica(server).set_last_term(id);
    get_replica(server).mutable_membership()->set_recovery_term(id);
  }
  get_replica(1).set_last_term(protocol::get_file_system_age({}, Timestamp::max()).count());
  get_replica(1).set_is_recovering(true);
  EXPECT_EQ(plan_without({4, 5}).recoveries.at(0).survivor, ServerId{2});
}

TEST_F(ForcedRecoveryPlanTest, LogOfASiblingLosesAndTheChildDiscardsEveryKnownSibling) {
  constexpr protocol::HistoryId kOwnId = protocol::kHistorySpan;
  constexpr protocol::HistoryId kSiblingId = 2 * kOwnId;
  constexpr protocol::HistoryId kErasedId = 3 * kOwnId;
  proto::ClusterMap map;
  map.mutable_history()->add_chain(kOwnId);
  health_.map = std::make_shared<const proto::ClusterMap>(map);
  for (const int index : {0, 1, 2, 3}) {
    health_.servers[index].status.mutable_history()->add_chain(kSiblingId);
    get_replica(index + 1).set_last_term(kSiblingId);
  }
  health_.servers[4].status.add_backup_history_ids(kErasedId);
  exclude_other_histories(map.history(), health_.servers);
  ASSERT_EQ(find_conflicting_server(health_), health_.servers.data());
  EXPECT_EQ(plan_without({}).recoveries.at(0).survivor, ServerId{5});
  const proto::History child = make_child_map(health_, 7).history();
  EXPECT_THAT(child.chain(), ElementsAre(kOwnId, kErasedId + protocol::kHistorySpan + 7));
  EXPECT_THAT(child.discarded_ids(), ElementsAre(kSiblingId, kErasedId));
}

TEST_F(ForcedRecoveryPlanTest, IntactVoterOfTwoOutranksADiscardedLogWithALaterTerm) {
  constexpr Term kRecoveryTerm = 1000;
  const std::vector<std::uint32_t> voters = {1, 2};
  health_.groups.front().placement = protocol::make_placement(GroupId{}, voters, kRecoveryTerm);
  health_.groups.front().has_lost_majority = true;
  for (const std::uint32_t voter : voters) {
    get_replica(voter).mutable_membership()->mutable_voters()->Truncate(2);
  }
  get_replica(1).set_last_term(kRecoveryTerm);
  get_replica(1).mutable_membership()->set_recovery_term(kRecoveryTerm);
  get_replica(2).set_last_term(5 * kRecoveryTerm);
  get_replica(2).set_is_recovering(true);
  const auto get_survivor = [&](std::uint64_t restored_version, Term restored_recovery_term) {
    get_replica(2).mutable_membership()->set_version(restored_version);
    get_replica(2).mutable_membership()->set_recovery_term(restored_recovery_term);
    return plan_without({}).recoveries.at(0).survivor;
  };
  EXPECT_EQ(get_survivor(1, 0), ServerId{1});
  // A membership of version 0 has the recovery_term of the map, whichever history the log is from.
  EXPECT_EQ(get_survivor(0, kRecoveryTerm), ServerId{1});
  EXPECT_EQ(get_survivor(1, kRecoveryTerm), ServerId{2});
  // The empty target of a move reports the initial membership, which lists its predecessor.
  const auto set_replica_id = [&](ReplicaId replica_id) {
    health_.groups.front().placement.mutable_replicas(0)->set_replica_id(replica_id);
    get_replica(1).set_replica_id(replica_id);
  };
  set_replica_id(7);
  EXPECT_EQ(get_survivor(0, kRecoveryTerm), ServerId{2});
  set_replica_id(0);
  // Server 2 and the learner could have committed entries without server 1.
  get_replica(1).mutable_membership()->add_learners(3);
  EXPECT_EQ(get_survivor(0, kRecoveryTerm), ServerId{2});
}

TEST_F(ForcedRecoveryPlanTest, UndeclaredStoppedServerPreventsTheRecovery) {
  stop_servers({3});
  const ForcedRecoveryPlan plan = plan_without({4, 5});
  EXPECT_THAT(plan.recoveries, IsEmpty());
  EXPECT_THAT(plan.awaited_servers, ElementsAre(3));
}

TEST_F(ForcedRecoveryPlanTest, ReplicaThatThePlacementOmitsCanSurvive) {
  const std::vector<std::uint32_t> listed_servers = {2, 3, 4, 5};
  health_.groups.front().placement = protocol::make_placement(GroupId{}, listed_servers);
  health_.servers.front().status.set_is_recovering(true);
  get_replica(1).set_last_index(20);
  const ForcedRecoveryPlan plan = plan_without({3, 4, 5});
  ASSERT_EQ(plan.recoveries.size(), 1);
  EXPECT_EQ(plan.recoveries.front().survivor, ServerId{1});
}

TEST_F(ForcedRecoveryPlanTest, GroupWithoutAnyReplicaIsReported) {
  EXPECT_THAT(plan_without({1, 2, 3, 4, 5}).groups_without_replica, ElementsAre(GroupId{}));
}

}  // namespace
}  // namespace tetherfs::control
