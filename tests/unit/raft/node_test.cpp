#include "raft/node.h"

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

#include "test_group.h"

namespace tetherfs::raft {
namespace {

constexpr ServerId kA{1};
constexpr ServerId kB{2};
constexpr ServerId kC{3};
constexpr ServerId kD{4};

// Voters A, B and C, of which A leads term 1 with one committed entry, and a spare server D.
class NodeTest : public testing::Test {
 protected:
  NodeTest() { start_group({}); }

  void start_group(Options options) {
    group.emplace(3, options, 1);
    group->run_election(kA);
    group->run_ticks(1);
  }

  Node& get_node(ServerId server) { return group->get_node(server); }

  void propose_commands(ServerId leader, int count) {
    for (int index = 0; index < count; ++index) ASSERT_TRUE(get_node(leader).propose("command"));
    group->run_until_idle();
  }

  Result<LogIndex> propose_membership(const std::vector<ServerId>& voters,
                                      const std::vector<ServerId>& learners = {}) {
    return get_node(kA).propose_membership(make_membership(voters, learners));
  }

  std::optional<TestGroup> group;
};

TEST_F(NodeTest, IdleGroupNeedsNoTicks) {
  EXPECT_TRUE(get_node(kA).is_leader());
  for (const ServerId server : {kA, kB, kC}) {
    EXPECT_EQ(get_node(server).get_commit_index(), 1);
    EXPECT_FALSE(get_node(server).needs_tick());
  }
}

TEST_F(NodeTest, LaterTermWithinTheCompactedPrefixShowsDivergence) {
  propose_commands(kA, 10);
  group->run_ticks(3);
  group->compact_log(kB);
  proto::RaftMessage message;
  message.set_term(9);
  message.mutable_append_request()->set_previous_index(2);
  message.mutable_append_request()->set_previous_term(9);
  get_node(kB).receive(kC, message);
  EXPECT_TRUE(get_node(kB).has_diverged());
}

TEST_F(NodeTest, SnapshotThatContradictsACommittedEntryShowsDivergence) {
  propose_commands(kA, 10);
  group->run_ticks(3);
  proto::SnapshotMetadata snapshot;
  snapshot.set_index(get_node(kB).get_commit_index());
  snapshot.set_term(get_node(kB).get_term());
  ASSERT_TRUE(get_node(kB).commit_if_present(snapshot));
  ASSERT_FALSE(get_node(kB).has_diverged());
  snapshot.set_term(9);
  ASSERT_TRUE(get_node(kB).commit_if_present(snapshot));
  EXPECT_TRUE(get_node(kB).has_diverged());
}

TEST_F(NodeTest, PreVoteOfOneFollowerDoesNotDisturbTheLeader) {
  group->set_isolated(kB, true);
  get_node(kB).suspect_peer(kA);
  group->run_ticks(50);
  group->set_isolated(kB, false);
  group->run_ticks(20);
  EXPECT_EQ(get_node(kB).get_leader(), kA);
  EXPECT_EQ(get_node(kB).get_term(), 1);
}

TEST_F(NodeTest, FollowersReplaceALeaderThatSteppedDown) {
  get_node(kA).set_reachable(kB, false);
  get_node(kA).set_reachable(kC, false);
  get_node(kA).tick();
  EXPECT_TRUE(get_node(kA).propose("command").has_error(Error::kNotLeader));
  group->collect_output(kA);
  for (const Packet& packet : group->get_packets()) group->deliver_packet(packet);
  group->set_isolated(kA, true);
  group->run_ticks(40);
  EXPECT_NE(get_node(kB).get_leader().value_or(kA), kA);
}

TEST_F(NodeTest, CandidateWithAShorterLogLoses) {
  group->set_isolated(kC, true);
  propose_commands(kA, 1);
  group->set_isolated(kC, false);
  group->set_isolated(kA, true);
  group->run_election(kC);
  EXPECT_EQ(get_node(kC).get_term(), 1);
  group->run_ticks(10);
  EXPECT_TRUE(get_node(kB).is_leader());
}

TEST_F(NodeTest, RecoveryWithACompleteLogDoesNotAwaitAVoterWhoseRemovalIsCommitted) {
  ASSERT_TRUE(propose_membership({kA, kB}));
  group->run_ticks(1);
  group->set_isolated(kC, true);
  group->restart_server(kB);
  ASSERT_LT(get_node(kB).get_commit_index(), get_node(kA).get_commit_index());
  get_node(kB).start_recovery(1);
  group->run_ticks(50);
  EXPECT_FALSE(get_node(kB).is_recovering());
}

TEST_F(NodeTest, GrantsOneVotePerTermAcrossARestart) {
  proto::RaftMessage request;
  request.set_term(2);
  request.mutable_vote_request()->set_last_index(1);
  request.mutable_vote_request()->set_last_term(1);
  const auto is_granted = [&](ServerId candidate) {
    get_node(kC).receive(candidate, request);
    return std::ranges::any_of(group->run_until_idle(), [](const Packet& packet) {
      return packet.sender == kC && packet.message.vote_response().is_granted();
    });
  };
  EXPECT_TRUE(is_granted(kA));
  EXPECT_FALSE(is_granted(kB));
  group->restart_server(kC);
  EXPECT_FALSE(is_granted(kB));
  EXPECT_TRUE(is_granted(kA));
}

TEST_F(NodeTest, NewLeaderActsOnEarlierTermsOnlyThroughAnEntryOfItsOwn) {
  group->set_isolated(kA, true);
  group->set_isolated(kB, true);
  propose_commands(kA, 1);
  group->restart_server(kA);
  const auto receive_from_b = [&](proto::RaftMessage message) {
    message.set_term(get_node(kA).get_term());
    get_node(kA).receive(kB, std::move(message));
    group->run_until_idle();
  };
  get_node(kA).campaign();
  proto::RaftMessage message;
  for (const bool is_pre_vote : {true, false}) {
    message.mutable_vote_response()->set_is_granted(true);
    message.mutable_vote_response()->set_is_pre_vote(is_pre_vote);
    receive_from_b(message);
  }
  ASSERT_TRUE(get_node(kA).is_leader());

  const ReadRound round = *get_node(kA).request_read_round();
  message.mutable_append_accepted()->set_match_index(2);
  receive_from_b(message);
  message.mutable_heartbeat_response()->set_read_round(round);
  receive_from_b(message);
  EXPECT_EQ(get_node(kA).get_commit_index(), 0);
  EXPECT_EQ(get_node(kA).get_confirmed_read_round(), 0);
  EXPECT_TRUE(propose_membership({kA, kB}).has_error(Error::kOverloaded));

  message.mutable_append_accepted()->set_match_index(3);
  receive_from_b(message);
  EXPECT_EQ(get_node(kA).get_commit_index(), 3);
  EXPECT_EQ(get_node(kA).get_confirmed_read_round(), round);
}

TEST_F(NodeTest, RepeatsALostProbeToAMemberThatHasEveryEntry) {
  group->set_isolated(kB, true);
  get_node(kA).on_peer_restarted(kB);
  group->run_until_idle();
  group->set_isolated(kB, false);
  group->run_ticks(5);
  EXPECT_TRUE(get_node(kA).is_in_sync(kB));
}

TEST_F(NodeTest, RepairsAMemberThatRestartedWithoutAnAcknowledgedEntry) {
  propose_commands(kA, 3);
  group->restart_without_last_entry(kB);
  propose_commands(kA, 1);
  group->run_ticks(10);
  EXPECT_EQ(get_node(kB).get_commit_index(), 1 + 4);
  EXPECT_TRUE(get_node(kA).is_in_sync(kB));
}

TEST_F(NodeTest, MemberIsNotInSyncUntilItHasApplied) {
  start_group({.max_apply_lag_entries = 3});
  propose_commands(kA, 10);
  group->run_ticks(5);
  EXPECT_FALSE(get_node(kA).is_in_sync(kB));
  get_node(kB).set_applied_index(8);
  group->run_ticks(1);
  EXPECT_TRUE(get_node(kA).is_in_sync(kB));
}

TEST_F(NodeTest, VoteIsSentOnlyOnceDurable) {
  group->set_isolated(kA, true);
  group->set_disk_stalled(kC, true);
  group->run_election(kB);
  group->run_ticks(5);
  EXPECT_EQ(get_node(kB).get_term(), 2);
  EXPECT_FALSE(get_node(kB).is_leader());
  group->set_disk_stalled(kC, false);
  group->run_until_idle();
  EXPECT_TRUE(get_node(kB).is_leader());
  EXPECT_EQ(get_node(kB).get_term(), 2);
}

TEST_F(NodeTest, LeaderReplicatesBeforeItsSyncButCountsItselfAfterIt) {
  group->set_disk_stalled(kA, true);
  group->set_isolated(kC, true);
  propose_commands(kA, 1);
  EXPECT_EQ(get_node(kA).find_progress(kB)->match_index, 2);
  EXPECT_EQ(get_node(kA).get_commit_index(), 1);
  group->sync_write(kA);
  EXPECT_EQ(get_node(kA).get_commit_index(), 2);
}

TEST_F(NodeTest, SyncOfTruncatedEntriesDoesNotAcknowledgeTheirReplacement) {
  group->set_isolated(kA, true);
  group->set_disk_stalled(kA, true);
  propose_commands(kA, 3);
  group->set_isolated(kA, false);
  group->run_election(kB);
  group->set_isolated(kC, true);
  propose_commands(kB, 1);
  group->run_ticks(5);
  ASSERT_EQ(get_node(kA).get_log().get_last_term(), 2);

  group->sync_write(kA);
  group->run_until_idle();
  EXPECT_EQ(get_node(kB).get_commit_index(), 2);
  group->set_disk_stalled(kA, false);
  group->run_until_idle();
  EXPECT_EQ(get_node(kB).get_commit_index(), 3);
}

TEST_F(NodeTest, BacktracksOverALongConflictWithOneRejection) {
  group->set_isolated(kA, true);
  propose_commands(kA, 100);
  group->run_election(kB);
  propose_commands(kB, 50);
  group->set_isolated(kA, false);
  get_node(kB).on_peer_restarted(kA);
  const std::vector<Packet> packets = group->run_until_idle();
  EXPECT_EQ(std::ranges::count_if(
                packets, [](const Packet& packet) { return packet.message.has_append_rejected(); }),
            1);
  EXPECT_EQ(get_node(kA).get_log().get_last_index(), 52);
}

TEST_F(NodeTest, LimitsEntriesAndBytesInFlight) {
  for (const Options options : {Options{.max_inflight_entries = 4}, {.max_inflight_bytes = 400}}) {
    start_group(options);
    group->set_disk_stalled(kB, true);
    propose_commands(kA, 20);
    group->run_ticks(20);
    EXPECT_EQ(get_node(kB).get_log().get_last_index(), 1 + 4);
    group->set_disk_stalled(kB, false);
    group->run_until_idle();
    EXPECT_EQ(get_node(kB).get_log().get_last_index(), 1 + 20);
  }
}

TEST_F(NodeTest, ReadRoundNeedsAMajorityButNoSync) {
  group->set_disk_stalled(kB, true);
  group->set_isolated(kC, true);
  propose_commands(kA, 1);
  group->set_isolated(kB, true);
  const ReadRound round = *get_node(kA).request_read_round();
  group->run_ticks(3);
  EXPECT_LT(get_node(kA).get_confirmed_read_round(), round);
  group->set_isolated(kB, false);
  group->run_ticks(1);
  EXPECT_EQ(get_node(kA).get_confirmed_read_round(), round);
}

TEST_F(NodeTest, DeposedLeaderConfirmsNoReadRound) {
  group->set_isolated(kA, true);
  group->run_election(kB);
  group->set_isolated(kA, false);
  ASSERT_TRUE(get_node(kA).request_read_round());
  group->run_until_idle();
  EXPECT_FALSE(get_node(kA).is_leader());
  EXPECT_EQ(get_node(kA).get_confirmed_read_round(), 0);
}

TEST_F(NodeTest, MemberBehindTheCompactedLogGetsASnapshot) {
  group->set_isolated(kC, true);
  propose_commands(kA, 5);
  group->compact_log(kA);
  propose_commands(kA, 2);
  group->set_isolated(kC, false);
  group->run_ticks(5);
  EXPECT_EQ(group->get_snapshot_count(), 1);
  EXPECT_EQ(get_node(kC).get_commit_index(), 8);
}

TEST_F(NodeTest, TransferWaitsUntilTheTargetHasTheWholeLog) {
  group->set_isolated(kC, true);
  propose_commands(kA, 5);
  group->set_isolated(kC, false);
  ASSERT_TRUE(get_node(kA).transfer_leadership(kC));
  EXPECT_TRUE(get_node(kA).propose("command").has_error(Error::kOverloaded));
  group->run_ticks(5);
  EXPECT_TRUE(get_node(kC).is_leader());
  EXPECT_EQ(get_node(kC).get_term(), 2);
}

TEST_F(NodeTest, TransferToASilentTargetTimesOut) {
  group->set_isolated(kC, true);
  ASSERT_TRUE(get_node(kA).transfer_leadership(kC));
  group->run_ticks(8);
  EXPECT_TRUE(get_node(kA).propose("command"));
}

TEST_F(NodeTest, LearnerCountsForAMajorityOnlyAfterItsPromotion) {
  ASSERT_TRUE(propose_membership({kA, kB, kC}, {kD}));
  group->run_until_idle();
  group->set_isolated(kB, true);
  group->set_isolated(kC, true);
  propose_commands(kA, 1);
  EXPECT_EQ(get_node(kD).get_log().get_last_index(), 3);
  EXPECT_EQ(get_node(kA).get_commit_index(), 2);

  ASSERT_TRUE(propose_membership({kA, kB, kC, kD}));
  group->set_isolated(kB, false);
  group->run_ticks(5);
  EXPECT_EQ(get_node(kA).get_commit_index(), 4);
}

TEST_F(NodeTest, RemovedVoterNoLongerCountsOrDisturbs) {
  ASSERT_TRUE(propose_membership({kA, kB}));
  group->run_until_idle();
  get_node(kC).suspect_peer(kA);
  group->run_ticks(50);
  group->set_isolated(kB, true);
  propose_commands(kA, 1);
  EXPECT_EQ(get_node(kA).get_term(), 1);
  EXPECT_EQ(get_node(kA).get_commit_index(), 2);
}

TEST_F(NodeTest, RefusesUnsafeMembershipChanges) {
  EXPECT_TRUE(propose_membership({kA, kB, kD}).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(propose_membership({kB, kC}).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(propose_membership({kA, kB}, {kC}).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(propose_membership({kA, kB, kC, kC}).has_error(Error::kInvalidArgument));
  ASSERT_TRUE(propose_membership({kA, kB, kC, kD}));
  EXPECT_TRUE(propose_membership({kA, kB, kD}).has_error(Error::kOverloaded));
}

TEST_F(NodeTest, IgnoresIndexesBeyondTheLog) {
  proto::RaftMessage message;
  message.set_term(1);
  message.mutable_append_accepted()->set_match_index(99);
  get_node(kA).receive(kB, message);
  get_node(kA).receive(kC, message);
  message.mutable_append_rejected()->set_previous_index(99);
  message.mutable_append_rejected()->set_hint_index(98);
  get_node(kA).receive(kB, message);
  message.mutable_heartbeat_request()->set_commit_index(99);
  get_node(kB).receive(kA, message);
  group->run_ticks(5);
  EXPECT_EQ(group->get_committed_count(), 1);
}

}  // namespace
}  // namespace tetherfs::raft
