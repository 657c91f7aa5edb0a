#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "chunk/chunk_group.h"
#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Makes the chunk groups of one shard follow the server's disks: they reconcile when a disk comes
// or goes, and their files leave each disk that is being removed and move to one that was added.
// Also measures the shard's repairs.
class DiskMaintenance {
 public:
  struct Callbacks {
    // While this holds, the shard's map may lack groups that have files.
    std::function<bool()> is_recovering;
    // Calls RetiredGroups::start_removal for each group that has no replica on the shard.
    std::function<void()> resume_file_removals;
  };

  // The references must outlive this object.
  DiskMaintenance(ShardContext& shard, ShardIndex shard_index,
                  const std::map<GroupId, ChunkGroup*>& groups, Callbacks callbacks);

  // Sets the fields that describe the disks for chunks, and the repair.
  void fill_status(proto::ShardStatus& status) const;

 private:
  Task<void> run_periodically();
  void follow_writable_disks();
  void record_corruption(GroupId group, ChunkKey key);
  [[nodiscard]] std::uint64_t count_repairable_chunks() const;

  ShardContext& shard_;
  ShardIndex shard_index_;
  const std::map<GroupId, ChunkGroup*>& groups_;
  Callbacks callbacks_;
  // Both as of the last tick without a missing chunk.
  runtime::MonotonicTime repair_start_time_ = shard_.loop.get_monotonic_time();
  std::uint64_t initial_fetched_count_ = 0;
  std::map<const DataDisk*, runtime::TaskScope> evacuations_;
  DiskList balanced_disks_;  // The writable ones when `rebalancing_` started.
  runtime::TaskScope rebalancing_;
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
