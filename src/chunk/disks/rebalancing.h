#pragma once

#include <vector>

#include "chunk/shard_context.h"
#include "tetherfs/task.h"

namespace tetherfs::chunk {

// Files move between disks whose shares of free space differ by more than this.
inline constexpr double kMaxFreeShareDifference = 0.1;

// Moves each chunk file of `groups` to the disk that ranks first for it, if that disk is much
// emptier. An added disk thus gets its share of the existing chunks, and a read finds them there
// first. Makes one pass, within the repair rate of the targets.
Task<void> rebalance_chunks(ShardContext& shard, std::vector<GroupId> groups);

}  // namespace tetherfs::chunk
