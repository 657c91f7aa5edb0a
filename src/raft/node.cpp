// The parts of Node that all roles share: terms, dispatch, writes and output.
#include "raft/node.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/check.h"
#include "base/probe.h"
#include "protocol/group_placement.h"

namespace tetherfs::raft {

namespace {

bool is_request(const proto::RaftMessage& message) {
  return message.has_vote_request() || message.has_append_request() ||
         message.has_heartbeat_request() || message.has_snapshot_chunk() ||
         message.has_timeout_now();
}

bool is_recovery_message(const proto::RaftMessage& message) {
  return message.has_recovery_request() || message.has_recovery_response();
}

}  // namespace

Node::Node(ServerId id, Options options, HardState hard_state, Log log, LogIndex commit_index,
           std::uint64_t random_seed, ReplicaId replica_id)
    : id_(id),
      replica_id_(replica_id),
      options_(options),
      hard_state_(hard_state),
      log_(std::move(log)),
      commit_index_(commit_index),
      applied_index_(commit_index),
      random_(random_seed) {
  check(commit_index_ >= log_.get_base_index() && commit_index_ <= log_.get_last_index(),
        "commit_index is in the log");
  // The store can become durable before the hard state of the term that it applied. No vote of that
  // term was sent then.
  if (log_.get_last_term() > get_term()) {
    hit_probe<"raft.term_recovered_from_store">();
    set_hard_state({.term = log_.get_last_term()});
  }
  wait_for_other_election();
}

std::optional<ServerId> Node::get_leader() const {
  if (const auto* follower = std::get_if<Follower>(&role_)) return follower->leader;
  return is_leader() ? std::optional(id_) : std::nullopt;
}

bool Node::is_reachable(ServerId peer) const {
  return peer == id_ || absl::c_linear_search(reachable_peers_, peer);
}

// Terms do not order the histories on both sides of a forced recovery: the replicas that it dropped
// may still form a majority of their own membership, and elect a leader in any term.
bool Node::admit_message(ServerId sender, const proto::RaftMessage& message) {
  if (message.recovery_term() > get_recovery_term()) {
    reported_recovery_term_ = message.recovery_term();
    become_follower(std::nullopt);
  } else if (message.recovery_term() < get_recovery_term() && !is_recovery_message(message)) {
    if (is_request(message)) send_refusal(sender);
    return false;
  }
  return is_from_current_peer(sender, message);
}

// A request may come from a member that this node's log does not list yet.
bool Node::is_from_current_peer(ServerId sender, const proto::RaftMessage& message) const {
  if (is_recovery_message(message)) return true;
  if (comparison_) return false;
  const proto::Membership& membership = log_.get_membership();
  const auto is_from_member = [&] {
    return is_member(membership, sender) &&
           protocol::get_replica_id(membership, sender) == message.sender_replica_id();
  };
  if (!is_request(message)) return is_from_member();
  if (message.receiver_replica_id() != replica_id_) {
    hit_probe<"raft.request_for_other_replica_id">();
    return false;
  }
  return !message.has_vote_request() || get_leader().value_or(sender) == sender || is_from_member();
}

void Node::stamp_message(ServerId receiver, proto::RaftMessage& message) const {
  message.set_term(get_term());
  message.set_recovery_term(get_recovery_term());
  message.set_sender_replica_id(replica_id_);
  if (is_request(message)) {
    message.set_receiver_replica_id(protocol::get_replica_id(log_.get_membership(), receiver));
  }
}

void Node::receive(ServerId sender, proto::RaftMessage message) {
  if (!admit_message(sender, message)) return;
  if (is_recovery_message(message)) {
    handle_recovery_message(sender, std::move(message));
  } else if (accept_term(sender, message)) {
    dispatch(sender, message);
  }
}

bool Node::accept_leader(ServerId sender, Term term) {
  proto::RaftMessage message;
  message.set_term(term);
  message.mutable_snapshot_chunk();
  return accept_term(sender, message) && follow(sender);
}

bool Node::accept_term(ServerId sender, const proto::RaftMessage& message) {
  if (message.term() > get_term()) {
    set_hard_state({.term = message.term()});
    // A timer that already runs is kept, so a node that cannot win does not delay one that can.
    if (get_leader()) wait_for_other_election();
    become_follower(std::nullopt);
  }
  if (message.term() == get_term()) return true;
  if (is_request(message)) {
    hit_probe<"raft.request_of_old_term_refused">();
    send_refusal(sender);
  }
  return false;
}

// The refusal only carries this node's term and recovery term.
void Node::send_refusal(ServerId receiver) {
  proto::RaftMessage refusal;
  refusal.mutable_vote_response();
  send(receiver, std::move(refusal));
}

void Node::dispatch(ServerId sender, proto::RaftMessage& message) {
  switch (message.body_case()) {
    case proto::RaftMessage::kVoteRequest:
      handle_vote_request(sender, message.vote_request());
      break;
    case proto::RaftMessage::kVoteResponse:
      handle_vote_response(sender, message.vote_response());
      break;
    case proto::RaftMessage::kAppendRequest:
      if (follow(sender)) handle_append_request(sender, *message.mutable_append_request());
      break;
    case proto::RaftMessage::kAppendAccepted:
      handle_append_accepted(sender, message.append_accepted());
      break;
    case proto::RaftMessage::kAppendRejected:
      handle_append_rejected(sender, message.append_rejected());
      break;
    case proto::RaftMessage::kHeartbeatRequest:
      if (follow(sender)) handle_heartbeat_request(sender, message.heartbeat_request());
      break;
    case proto::RaftMessage::kHeartbeatResponse:
      handle_heartbeat_response(sender, message.heartbeat_response());
      break;
    case proto::RaftMessage::kTimeoutNow:
      if (!is_leader() && can_campaign()) start_election();
      break;
    case proto::RaftMessage::kSnapshotChunk:
    case proto::RaftMessage::kSnapshotResponse:
    case proto::RaftMessage::kRecoveryRequest:
    case proto::RaftMessage::kRecoveryResponse:
    case proto::RaftMessage::BODY_NOT_SET:
      break;
  }
}

void Node::tick() {
  if (auto* leader = std::get_if<Leader>(&role_)) {
    tick_leader(*leader);
  } else if (comparison_) {
    tick_comparison();
  } else if (needs_tick()) {
    tick_election();
  }
}

bool Node::needs_tick() const {
  if (const auto* leader = std::get_if<Leader>(&role_)) return leader_needs_tick(*leader);
  return comparison_ || (!get_leader() && can_campaign());
}

void Node::set_reachable(ServerId peer, bool is_reachable) {
  if (is_reachable == this->is_reachable(peer)) return;
  if (is_reachable) {
    reachable_peers_.push_back(peer);
    may_have_lost_terms_ = true;
    if (std::holds_alternative<Candidate>(role_)) election_ticks_ = 1;
  } else {
    reachable_peers_.erase(std::ranges::find(reachable_peers_, peer));
  }
  restart_replication(peer);
}

void Node::on_peer_restarted(ServerId peer) {
  may_have_lost_terms_ = true;
  suspect_peer(peer);
  // Recovery may have discarded acknowledged entries, and a rejection never lowers match_index.
  if (Progress* progress = find_mutable_progress(peer)) progress->match_index = 0;
  restart_replication(peer);
}

Output Node::take_output() {
  Output output;
  if (required_log_end_ <= get_log_end()) required_log_end_.reset();
  if (auto* leader = std::get_if<Leader>(&role_)) flush_leader(*leader, output);
  if (has_unwritten_state()) {
    output.write = {.id = ++last_write_, .first_index = std::exchange(first_unwritten_index_, {})};
    if (std::exchange(is_hard_state_unwritten_, false)) output.write->hard_state = hard_state_;
  }
  output.messages = outbox_.take_ready();
  return output;
}

void Node::on_write_durable(WriteId write) {
  check(write <= last_write_, "a durable write was handed out by take_output");
  outbox_.release(write);
  // A node counts its own vote and its own copy of an entry through messages to itself.
  for (OutboundMessage& outbound : outbox_.take_ready()) {
    if (outbound.receiver == id_) {
      receive(id_, std::move(outbound.message));
    } else {
      outbox_.add(std::move(outbound));
    }
  }
}

void Node::evict_entries(LogIndex max_index, std::uint64_t max_bytes) {
  check(max_index <= commit_index_ && max_index < first_unwritten_index_.value_or(max_index + 1),
        "evicted entries are committed and written");
  log_.evict(max_index, max_bytes);
}

void Node::compact_log(LogIndex index) {
  evict_entries(index, 0);
  log_.compact(index);
}

void Node::set_hard_state(HardState hard_state) {
  if (hard_state == hard_state_) return;
  hard_state_ = hard_state;
  is_hard_state_unwritten_ = true;
  if (hard_state.vote) vote_write_ = last_write_ + 1;
}

void Node::append_entry(proto::RaftEntry entry) {
  log_.append(std::move(entry));
  const LogIndex index = log_.get_last_index();
  first_unwritten_index_ = std::min(index, first_unwritten_index_.value_or(index));
}

void Node::become_follower(std::optional<ServerId> leader) {
  role_ = Follower{leader};
  if (leader) election_attempt_count_ = 0;
}

bool Node::has_unwritten_state() const {
  return is_hard_state_unwritten_ || first_unwritten_index_;
}

void Node::send(ServerId receiver, proto::RaftMessage message) {
  stamp_message(receiver, message);
  outbox_.add({receiver, std::move(message)});
}

void Node::send_when_durable(ServerId receiver, proto::RaftMessage message) {
  stamp_message(receiver, message);
  outbox_.add_after_write(last_write_ + (has_unwritten_state() ? 1 : 0),
                          {receiver, std::move(message)});
}

}  // namespace tetherfs::raft
