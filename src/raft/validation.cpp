#include "raft/validation.h"

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "raft/membership.h"

namespace tetherfs::raft {

namespace {

bool is_valid_position(LogIndex index, Term term, Term sender_term) {
  return index < kMaxCounter && term <= sender_term && (index == 0) == (term == 0);
}

bool is_valid_append(const proto::AppendRequest& request, Term sender_term) {
  Term previous_term = request.previous_term();
  if (!is_valid_position(request.previous_index(), previous_term, sender_term)) return false;
  for (const proto::RaftEntry& entry : request.entries()) {
    if (entry.term() == 0 || entry.term() < previous_term || entry.term() > sender_term) {
      return false;
    }
    if (entry.has_membership() && !is_valid(entry.membership())) return false;
    previous_term = entry.term();
  }
  return true;
}

bool is_valid_snapshot(const proto::SnapshotMetadata& metadata, Term sender_term) {
  return is_valid_position(metadata.index(), metadata.term(), sender_term) &&
         is_valid(metadata.membership());
}

bool is_valid_recovery_response(const proto::RecoveryResponse& response, Term sender_term) {
  return is_valid_position(response.last_index(), response.last_term(), sender_term) &&
         !response.memberships().empty() && std::ranges::all_of(response.memberships(), is_valid);
}

}  // namespace

bool is_well_formed(const proto::RaftMessage& message) {
  if (message.term() >= kMaxCounter) return false;
  switch (message.body_case()) {
    case proto::RaftMessage::kAppendRequest:
      return is_valid_append(message.append_request(), message.term());
    case proto::RaftMessage::kSnapshotChunk:
      return is_valid_snapshot(message.snapshot_chunk().metadata(), message.term());
    case proto::RaftMessage::kRecoveryResponse:
      return is_valid_recovery_response(message.recovery_response(), message.term());
    case proto::RaftMessage::BODY_NOT_SET:
      return false;
    default:
      return true;
  }
}

}  // namespace tetherfs::raft
