#pragma once

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// The time between two passes. No session expires within this time after a mutation has arrived.
[[nodiscard]] inline runtime::Duration get_session_expiry_interval(const ShardContext& shard) {
  return shard.options.session_timeout / 4;
}

// Periodically forgets the clients that have been idle for the session timeout. Never returns.
Task<void> expire_sessions_periodically(LeaderTerm& term);

}  // namespace tetherfs::metadata
