#include "chunk/disks/rebalancing.h"

#include <algorithm>

#include "base/probe.h"
#include "chunk/files/chunk_directory.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kRankingBatch = 64;
constexpr runtime::Duration kRankingPause = std::chrono::milliseconds(1);

double get_free_share(const DataDisk& disk) {
  const proto::Space space = disk.get_space();
  return static_cast<double>(space.available_bytes()) /
         static_cast<double>(std::max<std::uint64_t>(space.total_bytes(), 1));
}

bool is_move_useful(const DataDisk& source, const DataDisk& target) {
  return source.is_writable() && target.is_writable() &&
         get_free_share(target) > get_free_share(source) + kMaxFreeShareDifference;
}

Task<void> rebalance_directory(ShardContext& shard, GroupId group, DataDisk& source) {
  const ChunkFileList files =
      co_await list_disk_files({shard.loop, source, group, DataDisk::Queue::kBackground});
  for (std::size_t key_count = 0; const ChunkKey key : files.chunks) {
    if (++key_count % kRankingBatch == 0) co_await runtime::sleep_for(shard.loop, kRankingPause);
    const DiskList disks = shard.disks.rank_disks(group, key);
    const auto target = std::ranges::find_if(disks, &DataDisk::is_writable);
    if (target == disks.end() || !is_move_useful(source, **target)) continue;
    const Result<runtime::Duration> delay = co_await shard.chunk_queue.submit_operation(
        group, key, move_copy({shard, group, key}, source, **target));
    if (!delay) continue;
    hit_probe<"chunk.file_rebalanced">();
    co_await runtime::sleep_for(shard.loop, *delay);
  }
}

}  // namespace

Task<void> rebalance_chunks(ShardContext& shard, std::vector<GroupId> groups) {
  for (const GroupId group : groups) {
    const DiskList disks = shard.disks.list_disks();
    for (DataDisk* source : disks) {
      const auto is_target = [&](const DataDisk* disk) { return is_move_useful(*source, *disk); };
      if (std::ranges::any_of(disks, is_target))
        co_await rebalance_directory(shard, group, *source);
    }
  }
}

}  // namespace tetherfs::chunk
