#include "chunk/disks/evacuation.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <tuple>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "chunk/files/chunk_directory.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kMaxConcurrentMoves = 8;
// After a pass that has left files, such as for lack of space.
constexpr runtime::Duration kRetryDelay = std::chrono::seconds(1);
// Fragments take hours to leave a large disk, and their listings must not keep it busy.
constexpr int kListingPauseFactor = 4;

class Evacuation {
 public:
  Evacuation(ShardContext& shard, ShardIndex shard_index, DataDisk& disk,
             const CorruptionHandler& on_corruption)
      : shard_(shard), shard_index_(shard_index), disk_(disk), on_corruption_(on_corruption) {}

  Task<void> move_all_files() {
    // A write that was queued before the role changed may still add a file.
    while (disk_.has_queued_writes() && !disk_.is_detached()) {
      co_await runtime::sleep_for(shard_.loop, kDiskTickInterval);
    }
    while (co_await list_remaining_files()) {
      std::vector<Task<void>> workers;
      while (workers.size() < std::min(shard_.disks.get_pipeline_depth(), kMaxConcurrentMoves)) {
        workers.push_back(move_queued_files());
      }
      co_await runtime::when_all(shard_.loop, std::move(workers));
      if (remaining_count_ > 0)
        co_await runtime::sleep_for(shard_.loop,
                                    std::max(kRetryDelay, kListingPauseFactor * listing_duration_));
    }
  }

 private:
  // Returns false if the evacuation has ended.
  Task<bool> list_remaining_files() {
    files_.clear();
    const std::uint64_t earlier_fragment_count = std::exchange(fragment_count_, 0);
    const runtime::MonotonicTime start_time = shard_.loop.get_monotonic_time();
    std::vector<GroupId> groups;
    for (const proto::GroupPlacement& placement : shard_.cluster_map.chunk_groups()) {
      const GroupId group{placement.group()};
      if (get_shard(group, shard_.shard_count) == shard_index_) groups.push_back(group);
    }
    for (const GroupId group : groups) co_await list_files(group);
    // The listing of a detached disk is empty.
    if (disk_.is_detached()) co_return false;
    listing_duration_ = shard_.loop.get_monotonic_time() - start_time;
    finished_count_ += earlier_fragment_count - std::min(earlier_fragment_count, fragment_count_);
    remaining_count_ = files_.size() + fragment_count_;
    report_progress();
    co_return remaining_count_ > 0;
  }

  Task<void> list_files(GroupId group) {
    // The leaders of their groups move or delete these.
    const ChunkFileList fragments = co_await list_disk_files(
        {shard_.loop, disk_, group, DataDisk::Queue::kBackground, FileKind::kFragment});
    fragment_count_ += fragments.chunks.size() + fragments.temporary_files.size();

    const DiskCall call{shard_.loop, disk_, group, DataDisk::Queue::kBackground};
    const ChunkFileList files = co_await list_disk_files(call);
    for (const ChunkKey key : files.temporary_files) {
      std::ignore = co_await ChunkDirectory(shard_, group).remove_temporary(key);
    }
    for (const ChunkKey key : files.chunks) files_.emplace_back(group, key);
    for (const ChunkKey key : files.corruption_markers) {
      if (!std::ranges::binary_search(files.chunks, key)) files_.emplace_back(group, key);
    }
  }

  Task<void> move_queued_files() {
    while (!files_.empty() && !disk_.is_detached()) {
      const auto [group, key] = files_.front();
      files_.pop_front();
      const Result<runtime::Duration> delay =
          co_await ChunkDirectory(shard_, group).consolidate_files(key);
      if (delay) {
        hit_probe<"chunk.file_evacuated">();
        ++finished_count_;
        // Only an empty listing ends the evacuation.
        if (--remaining_count_ > 0) report_progress();
        co_await runtime::sleep_for(shard_.loop, *delay);
      } else if (delay.error() == Error::kCorrupt) {
        on_corruption_(group, key);
      } else {
        co_return;
      }
    }
  }

  void report_progress() {
    proto::TransferProgress progress;
    progress.set_finished_count(finished_count_);
    progress.set_remaining_count(remaining_count_);
    progress.set_elapsed_milliseconds((shard_.loop.get_monotonic_time() - start_time_) /
                                      std::chrono::milliseconds(1));
    shard_.disks.record_evacuation(disk_, shard_index_, shard_.shard_count, progress);
  }

  ShardContext& shard_;
  ShardIndex shard_index_;
  DataDisk& disk_;
  const CorruptionHandler& on_corruption_;
  runtime::MonotonicTime start_time_ = shard_.loop.get_monotonic_time();
  std::deque<std::pair<GroupId, ChunkKey>> files_;
  std::uint64_t fragment_count_ = 0;
  runtime::Duration listing_duration_{};
  std::uint64_t finished_count_ = 0;
  std::uint64_t remaining_count_ = 0;
};

}  // namespace

Task<void> evacuate_disk(ShardContext& shard, ShardIndex shard_index, DataDisk& disk,
                         CorruptionHandler on_corruption) {
  Evacuation evacuation(shard, shard_index, disk, on_corruption);
  co_await evacuation.move_all_files();
}

}  // namespace tetherfs::chunk
