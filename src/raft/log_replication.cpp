// The parts of Node that bring each member's log in line with the leader's, and commit entries.
#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"
#include "raft/node.h"

namespace tetherfs::raft {

using Mode = Progress::Mode;

const Progress* Node::find_progress(ServerId member) const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return nullptr;
  const auto found = leader->members.find(member);
  return found == leader->members.end() ? nullptr : &found->second;
}

Progress* Node::find_mutable_progress(ServerId member) {
  return const_cast<Progress*>(find_progress(member));
}

bool Node::is_in_sync(ServerId member) const {
  const Progress* progress = find_progress(member);
  if (progress == nullptr) return member == id_ && is_leader();
  return is_reachable(member) && progress->mode == Mode::kReplicate && progress->match_index > 0 &&
         progress->next_index > std::min(commit_index_, progress->released_index) &&
         !has_apply_lag(*progress);
}

LogIndex Node::get_sent_index() const {
  LogIndex index = log_.get_last_index();
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return index;
  for (const auto& [member, progress] : leader->members) {
    if (progress.mode == Mode::kReplicate && is_reachable(member))
      index = std::min(index, progress.next_index - 1);
  }
  return index;
}

bool Node::needs_snapshot(ServerId member) const {
  const Progress* progress = find_progress(member);
  return progress != nullptr && progress->mode == Mode::kSnapshot;
}

void Node::on_snapshot_ended(ServerId member) {
  if (needs_snapshot(member)) restart_replication(member);
}

// Forgets everything about `member` that a restart or a lost message could have made wrong.
void Node::restart_replication(ServerId member) {
  Progress* progress = find_mutable_progress(member);
  if (progress == nullptr) return;
  progress->reset(Mode::kProbe, log_.get_last_index() + 1);
  progress->commit_index.reset();
  progress->chunks = {};
}

// The voters that have acknowledged the most form the majority. A tie changes nothing.
void Node::choose_spare_members(Leader& leader) const {
  const proto::Membership& membership = log_.get_membership();
  absl::InlinedVector<Progress*, kMaxMemberCount> voters;
  for (auto& [member, progress] : leader.members) {
    if (is_reachable(member) && is_voter(membership, member) && progress.mode == Mode::kReplicate &&
        progress.match_index > 0) {
      voters.push_back(&progress);
    } else {
      progress.is_spare = false;
    }
  }
  std::ranges::sort(voters, std::greater(), [](const Progress* progress) {
    return std::pair(progress->match_index, !progress->is_spare);
  });
  // While the leader's own syncs are late, the majority forms without it.
  const bool is_sync_late = leader.was_sync_late || leader.durable_index < commit_index_;
  const int required_count = membership.voters_size() / 2 + (is_sync_late ? 1 : 0);
  int rank = 0;
  for (Progress* progress : voters) progress->is_spare = ++rank > required_count;
}

bool Node::can_defer(const Leader& leader, const Progress& progress) const {
  if (!progress.is_spare || leader.releases_deferred_messages || leader.transfer ||
      progress.next_index <= progress.released_index ||
      progress.next_index < log_.get_first_cached_index()) {
    return false;
  }
  const LogIndex sent_index = progress.next_index - 1;
  return log_.get_last_index() - sent_index < options_.max_deferred_entries &&
         log_.get_bytes_after(sent_index) < options_.max_append_bytes;
}

void Node::replicate(ServerId member, Progress& progress, Output& output) {
  progress.is_learner = !is_voter(log_.get_membership(), member);
  if (progress.mode == Mode::kSnapshot) return;
  if (progress.next_index <= log_.get_base_index()) {
    progress.reset(Mode::kSnapshot, progress.next_index);
    hit_probe<"raft.member_needs_snapshot">();
    output.snapshot_receivers.push_back(member);
    return;
  }

  const auto copy_entry = [this](LogIndex index) { return log_.get_entry(index); };
  // Entries are sent again only after a probe was rejected, so a slow member gets no duplicates.
  if (std::exchange(progress.is_probe_due, false)) {
    progress.stalled_ticks = 0;
    send_append(member, progress, progress.next_index - 1, copy_entry);
  }
  while (progress.mode == Mode::kReplicate && progress.next_index <= log_.get_last_index() &&
         has_window(progress, 0, 0)) {
    if (progress.next_index < log_.get_first_cached_index()) {
      if (!std::exchange(progress.is_fetching_entries, true)) {
        output.fetches.push_back({member, progress.next_index, log_.get_first_cached_index() - 1,
                                  get_window_bytes(progress)});
      }
      return;
    }
    send_append(member, progress, log_.get_last_index(), copy_entry);
  }
}

void Node::on_entries_fetched(const Output::Fetch& fetch, std::vector<proto::RaftEntry> entries) {
  Progress* progress = find_mutable_progress(fetch.member);
  if (progress == nullptr) return;
  progress->is_fetching_entries = false;
  if (entries.empty() || progress->mode != Mode::kReplicate ||
      progress->next_index != fetch.first_index || fetch.first_index <= log_.get_base_index()) {
    return;
  }
  // By the Log Matching property, the last entry's term vouches for all of them.
  const LogIndex last_index = fetch.first_index + entries.size() - 1;
  if (!log_.contains(last_index, entries.back().term())) return;
  while (progress->next_index <= last_index && has_window(*progress, 0, 0)) {
    send_append(fetch.member, *progress, last_index,
                [&](LogIndex index) { return std::move(entries[index - fetch.first_index]); });
  }
}

// A learner also gets twice the growth of the log during its current round trip, so that one with a
// slow disk or a distant link catches up.
std::uint64_t Node::get_window_bytes(const Progress& progress) const {
  if (!progress.is_learner) return options_.max_inflight_bytes;
  std::uint64_t window_bytes = progress.learner_window_bytes;
  if (!progress.inflight_appends.empty()) {
    window_bytes +=
        2 * log_.get_bytes_after(std::max(progress.inflight_appends.front().leader_last_index,
                                          log_.get_first_cached_index() - 1));
  }
  return std::min(window_bytes, options_.max_inflight_bytes);
}

// True if another entry may be sent after `entry_count` entries of `byte_count` bytes.
bool Node::has_window(const Progress& progress, std::uint64_t entry_count,
                      std::uint64_t byte_count) const {
  const std::uint64_t inflight_entries =
      progress.inflight_appends.empty() ? 0 : progress.next_index - 1 - progress.match_index;
  return (progress.is_learner || inflight_entries + entry_count < options_.max_inflight_entries) &&
         progress.inflight_bytes + byte_count < get_window_bytes(progress);
}

// Sends one request with as many of the entries in [next_index, last_index] as the limits allow.
void Node::send_append(ServerId member, Progress& progress, LogIndex last_index,
                       absl::FunctionRef<proto::RaftEntry(LogIndex)> get_entry) {
  proto::RaftMessage message;
  proto::AppendRequest& request = *message.mutable_append_request();
  request.set_previous_index(progress.next_index - 1);
  request.set_previous_term(log_.get_term(progress.next_index - 1));
  request.set_commit_index(commit_index_);
  request.set_read_round(get_sent_read_round());
  std::uint64_t entry_count = 0;
  std::uint64_t byte_count = 0;
  while (progress.next_index + entry_count <= last_index &&
         byte_count < options_.max_append_bytes && has_window(progress, entry_count, byte_count)) {
    proto::RaftEntry& entry = *request.add_entries();
    entry = get_entry(progress.next_index + entry_count++);
    byte_count += get_entry_bytes(entry);
  }
  if (entry_count > 0) progress.record_sent(entry_count, byte_count, log_.get_last_index());
  send(member, std::move(message));
}

void Node::handle_append_accepted(ServerId sender, const proto::AppendAccepted& response) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || response.match_index() > log_.get_last_index() ||
      response.read_round() > leader->sent_read_round) {
    return;
  }
  if (sender == id_) {
    leader->durable_index = response.match_index();
    leader->was_sync_late = response.match_index() <= commit_index_;
  } else if (Progress* progress = find_mutable_progress(sender)) {
    progress->record_accepted(response.match_index());
    progress->read_round = std::max(progress->read_round, response.read_round());
    if (response.commit_index() != 0) {
      progress->commit_index =
          std::max(progress->commit_index.value_or(0), response.commit_index());
      progress->applied_index = response.applied_index();
      progress->has_reported_since_tick = true;
    }
  }
  advance_commit_index(*leader);
}

void Node::handle_append_rejected(ServerId sender, const proto::AppendRejected& response) {
  Progress* progress = find_mutable_progress(sender);
  if (progress == nullptr || progress->mode == Mode::kSnapshot) return;
  const LogIndex rejected_index = response.previous_index();
  const bool is_outdated =
      rejected_index <= progress->match_index ||
      (progress->mode == Mode::kProbe && rejected_index != progress->next_index - 1);
  if (is_outdated) return;
  hit_probe<"raft.append_rejected">();
  const LogIndex possible_match = log_.find_last_with_term_at_most(
      std::min(response.hint_index(), rejected_index - 1), response.hint_term());
  progress->reset(Mode::kProbe, std::max(possible_match, progress->match_index) + 1);
}

void Node::advance_commit_index(const Leader& leader) {
  const LogIndex replicated_index = get_majority_value(log_.get_membership(), [&](ServerId voter) {
    return voter == id_ ? leader.durable_index : leader.members.at(voter).match_index;
  });
  // An entry of an earlier term commits only through a later entry of this term.
  if (replicated_index > commit_index_ && log_.get_term(replicated_index) == get_term()) {
    commit_index_ = replicated_index;
  }
}

}  // namespace tetherfs::raft
