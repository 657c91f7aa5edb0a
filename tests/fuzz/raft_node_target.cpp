// Arbitrary peer messages and driver events against one Raft node. The peers follow no protocol, so
// only the promises that a node keeps by itself are checked.
#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "fuzz/generators.h"
#include "raft/node.h"
#include "raft/validation.h"

namespace tetherfs::fuzz {
namespace {

constexpr ServerId kSelf{1};
constexpr std::uint64_t kRecoveryNonce = 7;

raft::Log make_initial_log() {
  proto::SnapshotMetadata base;
  *base.mutable_membership() = raft::make_membership({{kSelf, ServerId{2}, ServerId{3}}});
  return raft::Log(base);
}

class NodeDriver {
 public:
  explicit NodeDriver(Input& input) : input_(input) {
    if (consume_one_in(input_, 4)) {
      node_.start_recovery(kRecoveryNonce);
      awaits_recovery_response_ = true;
    }
    for (const ServerId peer : {ServerId{2}, ServerId{3}}) node_.set_reachable(peer, true);
  }

  void run_step() {
    const ServerId peer{input_.ConsumeIntegralInRange(2U, 4U)};
    if (consume_one_in(input_, 3)) {
      run_local_event(peer);
    } else {
      deliver_message(peer);
    }
    if (!consume_one_in(input_, 4)) collect_output();
    check_state();
  }

 private:
  [[nodiscard]] FieldValues get_likely_values() const {
    const Term term = node_.get_term();
    const LogIndex last_index = node_.get_log().get_last_index();
    const std::vector<std::uint64_t> terms = {term, term, term, term, term + 1};
    const std::vector<std::uint64_t> log_terms = {node_.get_log().get_last_term(), term};
    const std::vector<std::uint64_t> indexes = {last_index, last_index, node_.get_commit_index(),
                                                last_index - 1, last_index + 1};
    return {{"term", terms},
            {"last_term", log_terms},
            {"previous_term", log_terms},
            {"hint_term", log_terms},
            {"index", indexes},
            {"last_index", indexes},
            {"previous_index", indexes},
            {"commit_index", indexes},
            {"match_index", indexes},
            {"hint_index", indexes},
            {"recovery_term", {0}},
            {"sender_replica_id", {0}},
            {"receiver_replica_id", {0}},
            {"replica_id", {0}},
            {"nonce", {kRecoveryNonce, kRecoveryNonce + 1}},
            {"voters", {1, 2, 3, 4}},
            {"learners", {1, 4, 5, 6, 7}}};
  }

  // Does what ReplicaHost and SnapshotReceiver do with a message.
  void deliver_message(ServerId sender) {
    proto::RaftMessage message;
    fill_message(input_, get_likely_values(), message);
    if (!raft::is_well_formed(message) || !node_.admit_message(sender, message)) return;
    if (message.has_recovery_response()) awaits_recovery_response_ = false;
    if (!message.has_snapshot_chunk()) return node_.receive(sender, std::move(message));

    const proto::SnapshotMetadata& snapshot = message.snapshot_chunk().metadata();
    if (node_.accept_leader(sender, message.term()) && !node_.commit_if_present(snapshot)) {
      node_.restore_snapshot(snapshot);
    }
  }

  void run_local_event(ServerId peer) {
    switch (input_.ConsumeIntegralInRange(0, 11)) {
      case 0:
        return node_.set_reachable(peer, !consume_one_in(input_, 3));
      case 1:
        return node_.on_peer_restarted(peer);
      case 2:
        return node_.on_snapshot_ended(peer);
      case 3:
        std::ignore = node_.transfer_leadership(peer);
        return;
      case 4:
        std::ignore = node_.request_read_round();
        return;
      case 5:
        std::ignore = node_.propose("command");
        return;
      case 6:
        return propose_membership();
      case 7:
        collect_output();
        return node_.compact_log(node_.get_commit_index());
      case 8:
        return win_election();
      default:
        if (node_.needs_tick()) node_.tick();
    }
  }

  void propose_membership() {
    proto::Membership membership;
    fill_message(input_, get_likely_values(), membership);
    std::ignore = node_.propose_membership(std::move(membership));
  }

  // Random messages rarely make the node a leader.
  void win_election() {
    if (const std::optional<ServerId> leader = node_.get_leader()) node_.suspect_peer(*leader);
    node_.campaign();
    for (const bool is_pre_vote : {true, false}) {
      for (const ServerId voter : {ServerId{2}, ServerId{3}}) {
        proto::RaftMessage vote;
        vote.set_term(node_.get_term());
        vote.mutable_vote_response()->set_is_pre_vote(is_pre_vote);
        vote.mutable_vote_response()->set_is_granted(true);
        node_.receive(voter, std::move(vote));
      }
    }
  }

  void collect_output() {
    const raft::Output output = node_.take_output();
    for (const raft::OutboundMessage& outbound : output.messages) check_message(outbound);
    if (output.write) {
      last_write_ = output.write->id;
      if (output.write->hard_state) written_state_ = *output.write->hard_state;
    }
    if (consume_one_in(input_, 4)) return;
    durable_state_ = written_state_;
    node_.on_write_durable(last_write_);
  }

  void check_message(const raft::OutboundMessage& outbound) {
    const proto::VoteResponse& response = outbound.message.vote_response();
    if (!response.is_granted()) return;
    check(!awaits_recovery_response_, "a recovering node does not vote before it compares logs");
    if (response.is_pre_vote()) return;
    const Term term = outbound.message.term();
    check(votes_.try_emplace(term, outbound.receiver).first->second == outbound.receiver,
          "a node votes once per term");
    check(durable_state_.term > term || durable_state_ == raft::HardState{term, outbound.receiver},
          "a vote is durable before it is sent");
  }

  void check_state() {
    const raft::Log& log = node_.get_log();
    const LogIndex commit_index = node_.get_commit_index();
    check(node_.get_term() >= std::exchange(term_, node_.get_term()), "the term never decreases");
    check(commit_index >= std::exchange(commit_index_, commit_index),
          "the commit index never decreases");
    check(log.get_base_index() <= commit_index && commit_index <= log.get_last_index(),
          "the commit index is in the log");
    check(log.get_last_term() <= node_.get_term(), "no entry is of a future term");
    for (LogIndex index = log.get_base_index() + 1; index <= commit_index; ++index) {
      const std::string entry = log.get_entry(index).SerializeAsString();
      check(committed_entries_.try_emplace(index, entry).first->second == entry,
            "a committed entry never changes");
    }
    std::ignore = node_.get_confirmed_read_round();
    std::ignore = node_.list_awaited_members();
  }

  Input& input_;
  raft::Node node_{kSelf, {.election_timeout_ticks = 2, .max_inflight_entries = 4},
                   {},    make_initial_log(),
                   0,     1};
  bool awaits_recovery_response_ = false;
  raft::WriteId last_write_ = 0;
  raft::HardState written_state_;
  raft::HardState durable_state_;
  Term term_ = 0;
  LogIndex commit_index_ = 0;
  std::map<Term, ServerId> votes_;
  std::map<LogIndex, std::string> committed_entries_;
};

}  // namespace

void fuzz_raft_node(Input& input) {
  NodeDriver driver(input);
  while (input.remaining_bytes() > 0) driver.run_step();
}

}  // namespace tetherfs::fuzz
