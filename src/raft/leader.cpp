// The parts of Node that run a leadership: proposals, heartbeats, read rounds and transfers.
#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/probe.h"
#include "raft/node.h"

namespace tetherfs::raft {

void Node::become_leader() {
  election_attempt_count_ = 0;
  synchronize_members(role_.emplace<Leader>());
  proto::RaftEntry entry;
  entry.set_term(get_term());
  append_entry(std::move(entry));
}

void Node::synchronize_members(Leader& leader) {
  const ServerList members = get_members(log_.get_membership());
  absl::erase_if(leader.members,
                 [&](const auto& member) { return !absl::c_linear_search(members, member.first); });
  for (const ServerId member : members) {
    if (member != id_) leader.members.try_emplace(member, log_.get_last_index() + 1);
  }
}

Result<void> Node::check_accepts_proposals() const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Error::kNotLeader;
  if (leader->transfer || log_.get_bytes_after(commit_index_) >= options_.max_uncommitted_bytes) {
    return Error::kOverloaded;
  }
  return {};
}

Result<LogIndex> Node::propose(std::string command) {
  proto::RaftEntry entry;
  entry.set_command(std::move(command));
  return propose_entry(std::move(entry));
}

Result<LogIndex> Node::propose_scrub(proto::ScrubEntry scrub) {
  proto::RaftEntry entry;
  *entry.mutable_scrub() = std::move(scrub);
  return propose_entry(std::move(entry));
}

Result<LogIndex> Node::propose_empty_entry() { return propose_entry({}); }

Result<LogIndex> Node::propose_entry(proto::RaftEntry entry) {
  if (const Result<void> status = check_accepts_proposals(); !status) return status.error();
  entry.set_term(get_term());
  append_entry(std::move(entry));
  return log_.get_last_index();
}

Result<LogIndex> Node::propose_membership(proto::Membership membership) {
  if (const Result<void> status = check_accepts_proposals(); !status) return status.error();
  // An uncommitted change of an earlier leader could otherwise combine with this one into disjoint
  // majorities.
  if (!has_committed_in_term() || log_.get_membership_index() > commit_index_) {
    hit_probe<"raft.membership_change_deferred">();
    return Error::kOverloaded;
  }
  if (!is_valid(membership) || !is_voter(membership, id_) ||
      !is_single_step(log_.get_membership(), membership)) {
    return Error::kInvalidArgument;
  }
  proto::RaftEntry entry;
  entry.set_term(get_term());
  membership.set_version(log_.get_membership().version() + 1);
  *entry.mutable_membership() = std::move(membership);
  append_entry(std::move(entry));
  auto& leader = std::get<Leader>(role_);
  synchronize_members(leader);
  for (const auto& [member, progress] : leader.members) {
    if (progress.match_index == 0) restart_replication(member);
  }
  return log_.get_last_index();
}

Result<void> Node::transfer_leadership(ServerId target) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Error::kNotLeader;
  if (target == id_ || !is_voter(log_.get_membership(), target)) return Error::kInvalidArgument;
  leader->transfer = Transfer{target, options_.election_timeout_ticks};
  return {};
}

bool Node::is_transferring_leadership() const {
  const auto* leader = std::get_if<Leader>(&role_);
  return leader != nullptr && leader->transfer;
}

void Node::renew_term() {
  if (is_leader()) start_election();
}

void Node::release_deferred_messages() {
  if (auto* leader = std::get_if<Leader>(&role_)) leader->releases_deferred_messages = true;
}

Result<ReadRound> Node::request_read_round() {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return Error::kNotLeader;
  return leader->requested_read_round = leader->sent_read_round + 1;
}

ReadRound Node::get_sent_read_round() const {
  const auto* leader = std::get_if<Leader>(&role_);
  return leader == nullptr ? 0 : leader->sent_read_round;
}

ReadRound Node::get_confirmed_read_round() const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || !has_committed_in_term()) return 0;
  return get_majority_value(log_.get_membership(), [&](ServerId voter) {
    return voter == id_ ? leader->sent_read_round : leader->members.at(voter).read_round;
  });
}

bool Node::is_majority_reachable() const {
  return has_majority(log_.get_membership(), [&](ServerId voter) { return is_reachable(voter); });
}

bool Node::has_committed_in_term() const { return log_.get_term(commit_index_) == get_term(); }

bool Node::has_apply_lag(const Progress& progress) const {
  return commit_index_ - std::min(progress.applied_index, commit_index_) >
         options_.max_apply_lag_entries;
}

bool Node::needs_read_round(const Leader& leader, const Progress& progress) const {
  return progress.read_round < leader.requested_read_round &&
         get_confirmed_read_round() < leader.requested_read_round;
}

bool Node::needs_heartbeat(const Leader& leader, const Progress& progress) const {
  return !progress.commit_index || has_apply_lag(progress) ||
         *progress.commit_index < std::min(commit_index_, progress.match_index) ||
         needs_read_round(leader, progress);
}

bool Node::leader_needs_tick(const Leader& leader) const {
  const auto is_behind = [&](const auto& element) {
    const auto& [member, progress] = element;
    return is_reachable(member) &&
           (progress.awaits_response(log_.get_last_index()) || needs_heartbeat(leader, progress));
  };
  return leader.transfer || absl::c_any_of(leader.members, is_behind) || !is_majority_reachable();
}

void Node::tick_leader(Leader& leader) {
  if (!is_majority_reachable()) {
    hit_probe<"raft.leader_lost_majority">();
    become_follower(std::nullopt);
    campaign();
    return;
  }
  if (leader.transfer) {
    leader.transfer->is_timeout_sent = false;
    if (--leader.transfer->remaining_ticks == 0) {
      hit_probe<"raft.transfer_timed_out">();
      leader.transfer.reset();
    }
  }
  leader.releases_deferred_messages = true;
  for (auto& [member, progress] : leader.members) {
    for (Progress::InflightAppend& append : progress.inflight_appends) ++append.age_ticks;
    if (!is_reachable(member)) continue;
    // While entries flow, appends and their acknowledgements carry the commit and applied indexes.
    const bool is_idle = !std::exchange(progress.has_reported_since_tick, false);
    if ((is_idle || !progress.commit_index) && needs_heartbeat(leader, progress))
      send_heartbeat(leader, member, progress);
    if (progress.awaits_response(log_.get_last_index()) &&
        ++progress.stalled_ticks >= options_.retransmit_ticks) {
      progress.is_probe_due = true;
    }
  }
}

// Produces the messages that cover everything since the last output.
void Node::flush_leader(Leader& leader, Output& output) {
  const LogIndex last_index = log_.get_last_index();
  if (first_unwritten_index_) {
    proto::RaftMessage own_copy;
    own_copy.mutable_append_accepted()->set_match_index(last_index);
    send_when_durable(id_, std::move(own_copy));
  }

  const bool starts_read_round = leader.requested_read_round > leader.sent_read_round;
  if (starts_read_round || first_unwritten_index_) ++leader.sent_read_round;
  choose_spare_members(leader);
  for (auto& [member, progress] : leader.members) {
    if (!is_reachable(member) || can_defer(leader, progress)) continue;
    progress.released_index = last_index;
    replicate(member, progress, output);
    const bool is_round_late = progress.is_spare && leader.releases_deferred_messages &&
                               needs_read_round(leader, progress);
    if (starts_read_round || is_round_late) send_heartbeat(leader, member, progress);
  }
  leader.releases_deferred_messages = false;

  // Waiting for the commit as well lets every pending proposal finish on this leader.
  if (leader.transfer && !leader.transfer->is_timeout_sent && commit_index_ == last_index &&
      leader.members.at(leader.transfer->target).match_index == last_index) {
    leader.transfer->is_timeout_sent = true;
    proto::RaftMessage message;
    message.mutable_timeout_now();
    send(leader.transfer->target, std::move(message));
  }
}

void Node::send_heartbeat(const Leader& leader, ServerId member, const Progress& progress) {
  proto::RaftMessage message;
  proto::HeartbeatRequest& request = *message.mutable_heartbeat_request();
  request.set_commit_index(std::min(commit_index_, progress.match_index));
  request.set_read_round(leader.sent_read_round);
  send(member, std::move(message));
}

void Node::handle_heartbeat_response(ServerId sender, const proto::HeartbeatResponse& response) {
  Progress* progress = find_mutable_progress(sender);
  if (progress == nullptr || response.read_round() > std::get<Leader>(role_).sent_read_round)
    return;
  progress->commit_index = std::max(progress->commit_index.value_or(0), response.commit_index());
  progress->applied_index = response.applied_index();
  progress->chunks = {response.complete_index(), response.missing_chunk_count()};
  progress->read_round = std::max(progress->read_round, response.read_round());
}

}  // namespace tetherfs::raft
