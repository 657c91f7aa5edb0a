// The parts of Node that make up for forgotten votes and entries. See Node::start_recovery.
#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/group_placement.h"
#include "protocol/history.h"
#include "raft/node.h"
#include "raft/validation.h"

namespace tetherfs::raft {

namespace {

LogEnd get_reported_end(const proto::RecoveryResponse& response) {
  return {response.last_term(), response.last_index()};
}

// With two voters, the promotion of a learner commits without one of them.
ServerList list_witnesses(const proto::Membership& membership) {
  ServerList members = get_members(membership);
  if (membership.voters_size() != 2) members.resize(membership.voters_size());
  return members;
}

// Returns the fewest witnesses that suffice to commit an entry, under `membership` or under its
// successor, which may have one voter less or count a promoted learner.
int get_min_quorum_size(const proto::Membership& membership) {
  if (membership.voters_size() == 2 && membership.target_voter_count() != 1) return 2;
  return (membership.voters_size() + 1) / 2;
}

// `finished` is as in Node::set_finished_membership.
bool ends_move(const proto::Membership& membership, const proto::Membership& finished) {
  return membership.learners().empty() && membership.recovery_term() == finished.recovery_term() &&
         membership.move_version() <= finished.move_version() &&
         absl::c_is_permutation(membership.voters(), finished.voters());
}

}  // namespace

void Node::start_recovery(std::uint64_t nonce) {
  if (is_planted(PlantedBug::kVoteAfterDataLoss)) return;
  comparison_ = LogComparison{.nonce = nonce};
}

void Node::set_initial_membership(const proto::Membership& membership) {
  if (!std::holds_alternative<Follower>(role_)) become_follower(std::nullopt);
  log_.set_initial_membership(membership);
}

Term Node::get_recovery_term() const {
  return std::max(log_.get_membership().recovery_term(), reported_recovery_term_);
}

Result<void> Node::force_recovery(proto::Membership membership, std::vector<std::string> commands) {
  const Term term = membership.recovery_term();
  if (!is_valid(membership) || membership.voters_size() != 1 || !is_voter(membership, id_) ||
      protocol::get_replica_id(membership, id_) != replica_id_ ||
      term <= std::max(get_term(), get_recovery_term()) || term >= kMaxCounter / 2) {
    return Error::kInvalidArgument;
  }
  const auto is_member_in_sync = [&](ServerId member) { return is_in_sync(member); };
  if (get_leader() && (!is_leader() || has_majority(log_.get_membership(), is_member_in_sync))) {
    return Error::kConflict;
  }
  comparison_.reset();
  required_log_end_.reset();
  set_hard_state({.term = term, .vote = id_});
  become_follower(std::nullopt);

  // The commands go first, so that no log has the membership without them.
  proto::RaftEntry entry;
  entry.set_term(term);
  if (commands.empty()) append_entry(entry);
  for (std::string& command : commands) {
    entry.set_command(std::move(command));
    append_entry(entry);
  }
  membership.set_version(log_.get_membership().version() + 1);
  *entry.mutable_membership() = std::move(membership);
  append_entry(std::move(entry));
  campaign();
  return {};
}

ServerList Node::list_awaited_members() const {
  ServerList awaited;
  if (!comparison_) return awaited;
  const proto::RecoveryResponse newest = find_newest_log();
  for (const proto::Membership& membership : newest.memberships()) {
    for (const ServerId member : list_witnesses(membership)) {
      if (member == id_ || comparison_->responses.contains(member)) continue;
      if (!absl::c_linear_search(awaited, member)) awaited.push_back(member);
    }
  }
  return awaited;
}

proto::RecoveryResponse Node::describe_log() const {
  proto::RecoveryResponse response;
  response.set_last_index(log_.get_last_index());
  response.set_last_term(log_.get_last_term());
  response.set_is_recovering(is_recovering());
  response.set_is_voter(is_current_voter());
  *response.add_memberships() = log_.get_membership();
  if (const LogIndex index = log_.get_membership_index(); index > commit_index_) {
    *response.add_memberships() = log_.describe_prefix(index - 1).membership();
  }
  return response;
}

// A learner's log does not count: it may have entries that no voter has, and cannot win with them.
// Of equal logs, one whose last membership is known to be committed wins, because the previous
// membership may name a replica that was deleted.
proto::RecoveryResponse Node::find_newest_log() const {
  proto::RecoveryResponse newest = describe_log();
  for (const auto& [member, message] : comparison_->responses) {
    const proto::RecoveryResponse& response = message.recovery_response();
    const bool has_later_commit = get_reported_end(response) == get_reported_end(newest) &&
                                  response.memberships_size() < newest.memberships_size();
    if (response.is_voter() &&
        (get_reported_end(response) > get_reported_end(newest) || has_later_commit)) {
      newest = response;
    }
  }
  if (newest.memberships_size() > 1 && ends_move(newest.memberships(0), finished_membership_)) {
    newest.mutable_memberships()->RemoveLast();
  }
  return newest;
}

// A server that has another replica by now has deleted the log of this member.
bool Node::is_intact(const proto::Membership& membership, ServerId member) const {
  const auto found = comparison_->responses.find(member);
  return found != comparison_->responses.end() &&
         !found->second.recovery_response().is_recovering() &&
         found->second.sender_replica_id() == protocol::get_replica_id(membership, member);
}

bool Node::has_intact_majority(const proto::Membership& membership) const {
  return has_majority(membership, [&](ServerId voter) { return is_intact(membership, voter); });
}

bool Node::has_intact_member_in_every_quorum(const proto::Membership& membership) const {
  const auto is_lost = [&](ServerId member) { return !is_intact(membership, member); };
  return absl::c_count_if(list_witnesses(membership), is_lost) < get_min_quorum_size(membership);
}

// A log without a membership entry does not show on which side of a forced recovery it was written.
// If that recovery had no history id, a discarded group with the same id may have reached any term.
// The intact members adopt that term from the comparison, and their next leader appends an entry in
// a later one.
bool Node::may_be_discarded_log(const proto::RecoveryResponse& log) const {
  const proto::Membership& membership = log.memberships(0);
  if (membership.version() != 0 || get_recovery_term() == 0 ||
      get_recovery_term() >= protocol::kHistorySpan) {
    return false;
  }
  return absl::c_none_of(comparison_->responses, [&](const auto& response) {
    return is_intact(membership, response.first) &&
           response.second.recovery_response().last_term() >= log.last_term();
  });
}

// Members that have answered are asked again, because the membership may change during a long wait.
void Node::tick_comparison() {
  const bool is_refresh_due = ++comparison_->tick_count % options_.election_timeout_ticks == 0;
  for (const ServerId peer : reachable_peers_) {
    if (!is_refresh_due && comparison_->responses.contains(peer)) continue;
    proto::RaftMessage message;
    message.mutable_recovery_request()->set_nonce(comparison_->nonce);
    send(peer, std::move(message));
  }
  advance_comparison();
}

void Node::handle_recovery_message(ServerId sender, proto::RaftMessage message) {
  if (message.term() > get_term()) accept_term(sender, message);
  if (message.has_recovery_request()) {
    on_peer_restarted(sender);
    proto::RaftMessage response;
    *response.mutable_recovery_response() = describe_log();
    response.mutable_recovery_response()->set_nonce(message.recovery_request().nonce());
    send_when_durable(sender, std::move(response));
  } else if (comparison_ && message.recovery_response().nonce() == comparison_->nonce) {
    comparison_->responses[sender] = std::move(message);
    advance_comparison();
  }
}

void Node::advance_comparison() {
  const proto::RecoveryResponse newest = find_newest_log();
  const proto::Membership& membership = newest.memberships(0);
  if (MembershipEpoch(membership.recovery_term(), membership.move_version()) < committed_epoch_) {
    return;
  }
  if (may_be_discarded_log(newest)) return;

  const ServerList awaited = list_awaited_members();
  const bool covers_every_quorum =
      awaited.empty() && absl::c_all_of(newest.memberships(), [&](const auto& members) {
        return has_intact_member_in_every_quorum(members);
      });
  // This suffices even if all members have answered, or the recovering learners of two voters would
  // wait for each other.
  const bool is_majority_intact = absl::c_all_of(
      newest.memberships(), [&](const auto& members) { return has_intact_majority(members); });
  if (!covers_every_quorum && !is_majority_intact) return;
  if (!covers_every_quorum && !comparison_->has_started_term) {
    // A new term costs an election, so the remaining members get time to connect.
    const bool can_expect_response =
        !awaited.empty() &&
        (comparison_->tick_count < 2 * options_.election_timeout_ticks ||
         absl::c_all_of(awaited, [&](ServerId member) { return is_reachable(member); }));
    if (!can_expect_response) start_comparison_in_new_term();
    return;
  }
  if (get_reported_end(newest) > get_log_end()) hit_probe<"recovery.log_is_behind">();
  if (newest.memberships_size() > 1) hit_probe<"recovery.uncommitted_membership">();
  // This node may have voted in the current term.
  set_hard_state({.term = get_term(), .vote = id_});
  required_log_end_ = get_reported_end(newest);
  comparison_.reset();
}

// A member that has not answered may hold this node's forgotten vote for the next term, but for no
// later one: its pre-vote took a majority to the term before. It may also lead, and hold a
// forgotten acknowledgement, which becomes useless once a majority has left its term.
void Node::start_comparison_in_new_term() {
  hit_probe<"recovery.comparison_in_new_term">();
  set_hard_state({.term = get_term() + 1, .vote = id_});
  comparison_ = LogComparison{.nonce = comparison_->nonce + 1, .has_started_term = true};
}

}  // namespace tetherfs::raft
