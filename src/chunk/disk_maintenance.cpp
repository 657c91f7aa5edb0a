#include "chunk/disk_maintenance.h"

#include <chrono>
#include <utility>

#include "chunk/disks/evacuation.h"
#include "chunk/disks/rebalancing.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {

DiskMaintenance::DiskMaintenance(ShardContext& shard, ShardIndex shard_index,
                                 const std::map<GroupId, ChunkGroup*>& groups, Callbacks callbacks)
    : shard_(shard), shard_index_(shard_index), groups_(groups), callbacks_(std::move(callbacks)) {
  task_.spawn(run_periodically());
}

Task<void> DiskMaintenance::run_periodically() {
  for (std::uint64_t generation = shard_.disks.get_generation();;) {
    co_await runtime::sleep_for(shard_.loop, kDiskTickInterval);
    for (const auto& [id, group] : groups_) group->get_files().follow_disks();
    if (count_repairable_chunks() == 0) {
      repair_start_time_ = shard_.loop.get_monotonic_time();
      initial_fetched_count_ = shard_.counters.chunks_fetched;
    }
    if (callbacks_.is_recovering()) continue;

    if (std::exchange(generation, shard_.disks.get_generation()) != generation) {
      callbacks_.resume_file_removals();
    }
    follow_writable_disks();
    for (DataDisk* disk : shard_.disks.list_disks()) {
      if (disk->get_role() != DataDisk::Role::kRemoving || evacuations_.contains(disk)) continue;
      evacuations_[disk].spawn(evacuate_disk(
          shard_, shard_index_, *disk, std::bind_front(&DiskMaintenance::record_corruption, this)));
    }
  }
}

void DiskMaintenance::follow_writable_disks() {
  DiskList disks = shard_.disks.list_disks();
  std::erase_if(disks, [](const DataDisk* disk) { return !disk->is_writable(); });
  if (disks == balanced_disks_ || rebalancing_.get_task_count() > 0) return;
  balanced_disks_ = std::move(disks);
  std::vector<GroupId> ids;
  ids.reserve(groups_.size());
  for (const auto& [id, group] : groups_) ids.push_back(id);
  rebalancing_.spawn(rebalance_chunks(shard_, std::move(ids)));
}

void DiskMaintenance::record_corruption(GroupId group, ChunkKey key) {
  if (const auto replica = groups_.find(group); replica != groups_.end()) {
    replica->second->get_files().record_defect(key, Defect::kCorrupt);
  }
}

std::uint64_t DiskMaintenance::count_repairable_chunks() const {
  std::uint64_t chunk_count = 0;
  for (const auto& [id, group] : groups_) {
    chunk_count += group->get_files().get_missing_count() - group->get_files().get_lost_count();
  }
  return chunk_count;
}

void DiskMaintenance::fill_status(proto::ShardStatus& status) const {
  *status.mutable_chunk_space() = shard_.disks.get_space();
  if (shard_index_ == 0) shard_.disks.fill_status(shard_.cluster_map, shard_.server, status);
  const std::uint64_t remaining_count = count_repairable_chunks();
  if (remaining_count == 0) return;
  proto::TransferProgress& repair = *status.mutable_chunk_repair();
  repair.set_remaining_count(remaining_count);
  repair.set_finished_count(shard_.counters.chunks_fetched - initial_fetched_count_);
  repair.set_elapsed_milliseconds((shard_.loop.get_monotonic_time() - repair_start_time_) /
                                  std::chrono::milliseconds(1));
}

}  // namespace tetherfs::chunk
