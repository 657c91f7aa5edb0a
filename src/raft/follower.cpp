// The parts of Node that accept a leader's entries, commit index and snapshots.
#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "raft/node.h"

namespace tetherfs::raft {

// Returns false for a second leader of this node's term, which only a faulty peer can claim to be.
bool Node::follow(ServerId leader) {
  if (get_leader()) return get_leader() == leader;
  become_follower(leader);
  return true;
}

// The leader's entry at `index` has `term`. Returns has_diverged.
bool Node::detect_divergence(LogIndex index, Term term) {
  const LogIndex base_index = log_.get_base_index();
  if (index < base_index) {
    has_diverged_ |= term > log_.get_term(base_index);
  } else if (index <= commit_index_) {
    has_diverged_ |= term != log_.get_term(index);
  }
  return has_diverged_;
}

void Node::handle_append_request(ServerId leader, proto::AppendRequest& request) {
  // Committed entries equal the leader's, even if they are compacted.
  LogIndex index = request.previous_index();
  if (detect_divergence(index, request.previous_term())) return;
  if (index > commit_index_ && !log_.contains(index, request.previous_term())) {
    reject_append(leader, request);
    return;
  }
  for (proto::RaftEntry& entry : *request.mutable_entries()) {
    if (detect_divergence(++index, entry.term())) return;
    if (index <= commit_index_ || log_.contains(index, entry.term())) continue;
    const bool contradicts_committed_entry = entry.term() < log_.get_term(index - 1);
    if (contradicts_committed_entry) return;
    if (index <= log_.get_last_index()) {
      hit_probe<"raft.conflicting_entries_truncated">();
      log_.truncate_from(index);
    }
    append_entry(std::move(entry));
  }
  commit_index_ = std::max(commit_index_, std::min(request.commit_index(), index));

  proto::RaftMessage message;
  proto::AppendAccepted& response = *message.mutable_append_accepted();
  response.set_match_index(std::max(index, log_.get_base_index()));
  response.set_read_round(request.read_round());
  response.set_commit_index(commit_index_);
  response.set_applied_index(applied_index_);
  send_when_durable(leader, std::move(message));
}

void Node::reject_append(ServerId leader, const proto::AppendRequest& request) {
  const LogIndex hint_index =
      std::max(commit_index_,
               log_.find_last_with_term_at_most(request.previous_index(), request.previous_term()));
  proto::RaftMessage message;
  proto::AppendRejected& response = *message.mutable_append_rejected();
  response.set_previous_index(request.previous_index());
  response.set_hint_index(hint_index);
  response.set_hint_term(log_.get_term(hint_index));
  send(leader, std::move(message));
}

void Node::handle_heartbeat_request(ServerId leader, const proto::HeartbeatRequest& request) {
  if (request.commit_index() <= log_.get_last_index()) {
    commit_index_ = std::max(commit_index_, request.commit_index());
  }
  proto::RaftMessage message;
  proto::HeartbeatResponse& response = *message.mutable_heartbeat_response();
  response.set_commit_index(commit_index_);
  response.set_applied_index(applied_index_);
  response.set_read_round(request.read_round());
  response.set_complete_index(chunk_status_.complete_index);
  response.set_missing_chunk_count(chunk_status_.missing_count);
  send(leader, std::move(message));
}

bool Node::commit_if_present(const proto::SnapshotMetadata& prefix) {
  if (!detect_divergence(prefix.index(), prefix.term()) &&
      log_.contains(prefix.index(), prefix.term())) {
    commit_index_ = std::max(commit_index_, prefix.index());
  }
  return prefix.index() <= commit_index_;
}

void Node::restore_snapshot(const proto::SnapshotMetadata& snapshot) {
  check(!is_leader() && snapshot.index() > commit_index_ && snapshot.term() <= get_term(),
        "a restored snapshot is ahead of the commit index and not of the term");
  log_ = Log(snapshot);
  commit_index_ = snapshot.index();
  // Held messages may wait for the write of the discarded entries, so a write must still follow.
  if (std::exchange(first_unwritten_index_, std::nullopt)) is_hard_state_unwritten_ = true;
  become_follower(get_leader());
}

}  // namespace tetherfs::raft
