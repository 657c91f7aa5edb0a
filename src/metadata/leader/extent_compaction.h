#pragma once

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Repacks the marked windows of files, once they are no longer written. Small writes would
// otherwise keep a large file's bytes in the partition or in many small chunks, and a few surviving
// bytes would keep a whole overwritten chunk. Never returns.
//
// The new chunk replaces the old extents only if they are all unchanged. If the replacement fails
// or the leader dies, the chunk is collected like that of any failed writer.
Task<void> compact_extents_periodically(LeaderTerm& term);

}  // namespace tetherfs::metadata
