#pragma once

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Periodically forgets the clients that have been idle for the session timeout. Never returns.
Task<void> expire_sessions_periodically(LeaderTerm& term);

}  // namespace tetherfs::metadata
