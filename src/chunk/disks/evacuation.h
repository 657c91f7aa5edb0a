#pragma once

#include <functional>

#include "chunk/shard_context.h"
#include "tetherfs/task.h"

namespace tetherfs::chunk {

// Called for a file that cannot be moved because it is corrupt. A repair then replaces it.
using CorruptionHandler = std::function<void(GroupId, ChunkKey)>;

// Moves the files of the groups of `shard_index` from `disk`, which has Role::kRemoving, to the
// other disks while they are in use, and reports to the DiskSet. Returns when a listing has found
// neither a chunk nor a fragment, or when `disk` is detached. The files are the only state, so a
// restart resumes the work. The shard's map must have every group that has files.
Task<void> evacuate_disk(ShardContext& shard, ShardIndex shard_index, DataDisk& disk,
                         CorruptionHandler on_corruption);

}  // namespace tetherfs::chunk
