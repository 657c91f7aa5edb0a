#include "replication/moves/move_plan.h"

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/group_placement.h"
#include "raft/membership.h"

namespace tetherfs::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ServerId kLeader{1};

class MovePlanTest : public testing::Test {
 protected:
  MovePlanTest() { *membership_.mutable_voters() = placement_.servers(); }

  void start_move(std::uint32_t add_server, std::uint32_t remove_server) {
    proto::GroupMove move;
    move.set_version(++version_);
    move.set_add_server(add_server);
    move.set_remove_server(remove_server);
    protocol::start_move(placement_, move);
  }

  // Takes every possible step, and returns each membership as "voters/learners".
  std::vector<std::string> take_steps(const std::set<std::uint32_t>& dead_servers = {}) {
    std::vector<std::string> steps;
    while (has_unfinished_move(placement_, membership_)) {
      const auto next = plan_next_membership(
          placement_, membership_, kLeader,
          [&](ServerId member) { return !dead_servers.contains(to_underlying(member)); });
      if (!next) break;
      membership_ = *next;
      steps.push_back(
          fmt::format("{}/{}", fmt::join(next->voters(), ""), fmt::join(next->learners(), "")));
    }
    return steps;
  }

  proto::GroupPlacement placement_ =
      protocol::make_placement(GroupId{}, std::vector<std::uint32_t>{1, 2, 3});
  proto::Membership membership_;
  std::uint64_t version_ = 1;
};

TEST_F(MovePlanTest, LiveVoterLeavesAfterItsReplacementIsPromoted) {
  start_move(4, 3);
  EXPECT_THAT(take_steps(), ElementsAre("123/4", "1234/", "124/"));
  EXPECT_TRUE(protocol::fulfills_move(placement_, membership_));
  protocol::finish_move(placement_);
  EXPECT_THAT(placement_.servers(), ElementsAre(1, 2, 4));
  EXPECT_FALSE(protocol::find_replica_id(placement_, ServerId{3}));
}

TEST_F(MovePlanTest, DeadVoterLeavesOnlyOnceItsReplacementIsReady) {
  start_move(4, 3);
  EXPECT_THAT(take_steps({3, 4}), ElementsAre("123/4"));
  EXPECT_THAT(take_steps({3}), ElementsAre("12/4", "124/"));
}

TEST_F(MovePlanTest, RemovalWaitsForAMajorityOfTheRemainingVoters) {
  start_move(0, 3);
  EXPECT_THAT(take_steps({2}), ElementsAre("123/"));
  EXPECT_THAT(take_steps(), ElementsAre("12/"));
}

TEST_F(MovePlanTest, LeaderHandsOverInsteadOfRemovingItself) {
  start_move(4, 1);
  EXPECT_FALSE(must_hand_over(placement_, membership_, kLeader));
  EXPECT_THAT(take_steps(), ElementsAre("123/4", "1234/"));
  EXPECT_TRUE(must_hand_over(placement_, membership_, kLeader));
}

TEST_F(MovePlanTest, ReplacedMoveDropsItsLearner) {
  start_move(4, 3);
  take_steps({4});
  start_move(5, 3);
  EXPECT_THAT(take_steps({4}), ElementsAre("123/5", "1235/", "125/"));
}

TEST_F(MovePlanTest, CancellationUndoesACompletedMoveWithTheOldReplica) {
  start_move(4, 3);
  take_steps();
  start_move(0, 0);
  EXPECT_THAT(take_steps(), ElementsAre("124/3", "1243/", "123/"));
  EXPECT_EQ(protocol::get_replica_id(membership_, ServerId{3}), 0);
}

TEST_F(MovePlanTest, OlderMoveHasNoEffectAfterANewerOne) {
  start_move(4, 3);
  const proto::GroupPlacement older_placement = placement_;
  start_move(0, 0);
  EXPECT_THAT(take_steps(), ElementsAre("123/"));
  placement_ = older_placement;
  EXPECT_THAT(take_steps(), IsEmpty());
}

TEST_F(MovePlanTest, TwoVotersNeverBecomeOneOnTheWayToThree) {
  start_move(4, 3);
  membership_.mutable_voters()->RemoveLast();
  start_move(5, 2);
  EXPECT_THAT(take_steps({2}), ElementsAre("12/53", "125/3", "15/3", "153/"));
}

TEST_F(MovePlanTest, PlacementFromBeforeAForcedRecoveryIsIgnored) {
  start_move(4, 3);
  membership_ = raft::make_membership(std::vector{kLeader}, std::vector{ServerId{2}});
  membership_.set_recovery_term(7);
  EXPECT_THAT(take_steps(), IsEmpty());

  protocol::follow_forced_recovery(placement_, membership_, ++version_);
  EXPECT_THAT(take_steps(), ElementsAre("1/2", "12/"));
  EXPECT_TRUE(protocol::fulfills_move(placement_, membership_));
  EXPECT_EQ(placement_.replicas_size(), 2);
}

}  // namespace
}  // namespace tetherfs::replication
