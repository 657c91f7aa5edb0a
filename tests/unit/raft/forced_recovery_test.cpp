#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "protocol/history.h"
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

// The group was added in term 1000. Server 1 has the log of a discarded group with the same id,
// which reached term 5000 without a membership entry.
TEST(NodeForcedRecoveryTest, LogOfADiscardedGroupDoesNotWinByItsTerm) {
  const std::vector<ServerId> voters = {ServerId{1}, ServerId{2}, ServerId{3}};
  constexpr Term kInitialTerm = 1000;
  constexpr Term kDiscardedTerm = 5000;
  constexpr std::uint64_t kNonce = 7;
  // The restored server has either the discarded map or the current one.
  for (const Term stored_recovery_term : {Term{0}, kInitialTerm}) {
    SCOPED_TRACE(stored_recovery_term);
    proto::SnapshotMetadata base;
    base.set_index(10);
    base.set_term(kDiscardedTerm);
    *base.mutable_membership() = make_membership(voters);
    base.mutable_membership()->set_recovery_term(stored_recovery_term);
    Node node(voters[0], {}, {.term = kDiscardedTerm}, Log(base), base.index(), /*random_seed=*/1);
    node.start_recovery(kNonce);
    const auto report_intact_logs = [&](Term last_term) {
      proto::RaftMessage message;
      message.set_term(std::max(last_term, kDiscardedTerm));
      message.set_recovery_term(kInitialTerm);
      proto::RecoveryResponse& response = *message.mutable_recovery_response();
      response.set_nonce(kNonce);
      response.set_last_index(20);
      response.set_last_term(last_term);
      response.set_is_voter(true);
      *response.add_memberships() = make_membership(voters);
      response.mutable_memberships(0)->set_recovery_term(kInitialTerm);
      for (const ServerId sender : {voters[1], voters[2]}) node.receive(sender, message);
      std::ignore = node.take_output();
    };

    report_intact_logs(kInitialTerm);
    EXPECT_TRUE(node.is_recovering());
    report_intact_logs(kDiscardedTerm + 1);
    EXPECT_FALSE(node.is_comparing_logs());
    EXPECT_TRUE(node.is_recovering());
  }
}

// Ticks `sender`, makes its write durable, and delivers its messages to `receiver`.
void run_tick(ServerId sender_id, Node& sender, Node& receiver) {
  sender.tick();
  Output output = sender.take_output();
  if (output.write) sender.on_write_durable(output.write->id);
  for (OutboundMessage& outbound : output.messages) {
    receiver.receive(sender_id, std::move(outbound.message));
  }
}

// The group was added after a forced recovery. Server 1 won the next election, and server 2
// crashed before it stored the first entry of that term.
TEST(UncommittedTermTest, RestoredLeaderOfTwoEndsItsComparison) {
  const std::vector<ServerId> voters = {ServerId{1}, ServerId{2}};
  constexpr Term kInitialTerm = protocol::kHistorySpan;
  constexpr Term kLeaderTerm = kInitialTerm + 1;
  constexpr std::uint64_t kNonce = 7;
  const auto is_comparison_blocked = [&](Term recovery_term) {
    proto::SnapshotMetadata base;
    base.set_index(10);
    base.set_term(kInitialTerm);
    *base.mutable_membership() = make_membership(voters);
    base.mutable_membership()->set_recovery_term(recovery_term);
    proto::RaftEntry entry;
    entry.set_term(kLeaderTerm);
    Log log(base);
    log.append(entry);
    Node node(voters[0], {}, {.term = kLeaderTerm}, std::move(log), base.index(),
              /*random_seed=*/1);
    node.start_recovery(kNonce);

    Node intact_node(voters[1], {}, {.term = kLeaderTerm, .vote = voters[0]}, Log(base),
                     base.index(), /*random_seed=*/2);
    node.set_reachable(voters[1], true);
    intact_node.set_reachable(voters[0], true);
    for (int tick = 0; tick < 1000; ++tick) {
      run_tick(voters[0], node, intact_node);
      run_tick(voters[1], intact_node, node);
    }
    return node.is_comparing_logs();
  };
  EXPECT_FALSE(is_comparison_blocked(0));
  EXPECT_FALSE(is_comparison_blocked(kInitialTerm));
}

}  // namespace
}  // namespace tetherfs::raft
