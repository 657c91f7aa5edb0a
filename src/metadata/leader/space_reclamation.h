#pragma once

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Erases what truncations and deletions have left in the partition, and has the chunk groups delete
// the chunks that no extent references any more. Never returns.
Task<void> reclaim_space_periodically(LeaderTerm& term);

}  // namespace tetherfs::metadata
