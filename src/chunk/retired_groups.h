#pragma once

#include <map>

#include "base/ids.h"
#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Removes the chunk files of the groups that no longer have a replica on this shard.
//
// A group may have replaced this server while it held the only copy of a chunk. Each file is
// therefore offered to the current replicas, sent to those that have recorded its chunk as lost,
// and removed only once none lacks it. The files are the only state, so a restart resumes the work.
class RetiredGroups {
 public:
  // `shard` must outlive this object.
  explicit RetiredGroups(ShardContext& shard) : shard_(shard) {}

  // `group` has no ChunkGroup on this server. Its empty directories remain. Call it again when a
  // disk has been attached.
  void start_removal(GroupId group);
  // Call before a ChunkGroup is created for `group`, which takes over the remaining files.
  void cancel_removal(GroupId group) { removals_.erase(group); }

 private:
  ShardContext& shard_;
  std::map<GroupId, runtime::TaskScope> removals_;
};

}  // namespace tetherfs::chunk
