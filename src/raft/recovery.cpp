// The parts of Node that make up for forgotten votes and entries. See Node::start_recovery.
#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "protocol/group_placement.h"
#include "raft/node.h"

namespace tetherfs::raft {

namespace {

LogEnd get_reported_end(const proto::RecoveryResponse& response) {
  return {response.last_term(), response.last_index()};
}

// With two voters, the promotion of a learner commits without one of them.
ServerList list_witnesses(const proto::Membership& membership) {
  ServerList members = get_members(membership);
  if (membership.voters_size() > 2) members.resize(membership.voters_size());
  return members;
}

// Entries that only recovering voters acknowledged may be in none of the compared logs.
void warn_if_majority_is_recovering(
    ServerId self, const proto::RecoveryResponse& newest,
    const absl::btree_map<ServerId, proto::RaftMessage>& responses) {
  const auto is_recovering = [&](ServerId voter) {
    const auto found = responses.find(voter);
    return voter == self ||
           (found != responses.end() && found->second.recovery_response().is_recovering());
  };
  if (responses.empty() || !has_majority(newest.memberships(0), is_recovering)) return;
  spdlog::warn(
      "a majority of group {} is recovering: it resumes from index {} of term {}, and any later "
      "acknowledged entry is lost",
      responses.begin()->second.group(), newest.last_index(), newest.last_term());
}

}  // namespace

void Node::start_recovery(std::uint64_t nonce) {
  if (is_planted(PlantedBug::kVoteAfterDataLoss)) return;
  comparison_ = LogComparison{.nonce = nonce};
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
  return newest;
}

bool Node::has_intact_majority(const proto::Membership& membership) const {
  return has_majority(membership, [&](ServerId voter) {
    const auto found = comparison_->responses.find(voter);
    return found != comparison_->responses.end() &&
           !found->second.recovery_response().is_recovering() &&
           found->second.sender_replica_id() == protocol::get_replica_id(membership, voter);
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
  // A group that has lost every copy must not start again as a new one.
  if (newest.last_index() == 0) return;
  if (newest.memberships(0).move_version() < committed_move_version_) return;

  if (const ServerList awaited = list_awaited_members(); !awaited.empty()) {
    const bool is_majority_intact = absl::c_all_of(
        newest.memberships(), [&](const auto& members) { return has_intact_majority(members); });
    if (!is_majority_intact) return;
    if (!comparison_->has_started_term) {
      // A new term costs an election, so the remaining members get time to connect.
      const bool can_expect_response =
          comparison_->tick_count < 2 * options_.election_timeout_ticks ||
          absl::c_all_of(awaited, [&](ServerId member) { return is_reachable(member); });
      if (!can_expect_response) start_comparison_in_new_term();
      return;
    }
  }
  warn_if_majority_is_recovering(id_, newest, comparison_->responses);
  // This node may have voted in the current term.
  set_hard_state({.term = get_term(), .vote = id_});
  required_log_end_ = get_reported_end(newest);
  comparison_.reset();
}

// A member that has not answered may hold this node's forgotten vote for the next term, but for no
// later one: its pre-vote took a majority to the term before. It may also lead, and hold a
// forgotten acknowledgement, which becomes useless once a majority has left its term.
void Node::start_comparison_in_new_term() {
  set_hard_state({.term = get_term() + 1, .vote = id_});
  comparison_ = LogComparison{.nonce = comparison_->nonce + 1, .has_started_term = true};
}

}  // namespace tetherfs::raft
