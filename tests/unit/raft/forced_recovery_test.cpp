#include <vector>

#include <gtest/gtest.h>

#include "test_group.h"

namespace tetherfs::raft {
namespace {

TEST(NodeForcedRecoveryTest, LearnerAcceptsItAfterItsLeaderHasSteppedDown) {
  const std::vector<ServerId> voters = {ServerId{1}, ServerId{2}, ServerId{3}};
  const ServerId learner{4};
  TestGroup group(3, {}, /*spare_count=*/1);
  group.run_election(voters[0]);
  ASSERT_TRUE(group.get_node(voters[0]).propose_membership(make_membership(voters, {&learner, 1})));
  group.run_until_idle();
  ASSERT_EQ(group.get_node(learner).get_leader(), voters[0]);

  for (const ServerId dead_voter : {voters[1], voters[2]}) {
    group.set_isolated(dead_voter, true);
    group.get_node(voters[0]).set_reachable(dead_voter, false);
  }
  group.run_ticks(50);
  ASSERT_FALSE(group.get_node(voters[0]).is_leader());
  EXPECT_EQ(group.get_node(voters[0]).get_term(), 1);

  proto::Membership forced_membership = make_membership({&learner, 1}, {voters.data(), 1});
  forced_membership.set_recovery_term(1000);
  EXPECT_TRUE(group.get_node(learner).force_recovery(forced_membership, {}));
}

}  // namespace
}  // namespace tetherfs::raft
