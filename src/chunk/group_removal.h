#pragma once

#include "base/ids.h"
#include "chunk/shard_context.h"
#include "tetherfs/task.h"

namespace tetherfs::chunk {

// Durably removes every file of `group`, which has no ChunkGroup on this server. Its empty
// directory remains.
Task<void> remove_group_files(ShardContext& shard, GroupId group);

}  // namespace tetherfs::chunk
