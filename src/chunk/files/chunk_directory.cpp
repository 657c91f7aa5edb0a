#include "chunk/files/chunk_directory.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include <fmt/format.h>

#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

// Returns the disks that are being removed, and the others.
std::pair<DiskList, DiskList> split_disks(const DiskSet& disks) {
  std::pair<DiskList, DiskList> parts;
  for (DataDisk* disk : disks.list_disks()) {
    (disk->get_role() == DataDisk::Role::kRemoving ? parts.first : parts.second).push_back(disk);
  }
  return parts;
}

void append_keys(const std::vector<ChunkKey>& keys, std::vector<ChunkKey>& output) {
  output.insert(output.end(), keys.begin(), keys.end());
}

}  // namespace

Task<ChunkFileList> list_disk_files(DiskCall call) {
  Result<ChunkFileList> files = co_await call_disk(call, [](runtime::Disk& directory) {
    return Result<ChunkFileList>(list_chunk_files(directory));
  });
  co_return files ? std::move(*files) : ChunkFileList();
}

runtime::Future<Result<void>> ChunkDirectory::write_file(SharedChunk chunk, WriteKind kind,
                                                         ExistingFile existing_file) {
  const ChunkKey key = get_key(chunk->chunk());
  if (shard_.chunk_queue.has_operation(group_, key)) existing_file = ExistingFile::kPossible;
  return shard_.chunk_queue.submit_operation(
      group_, key, write_copy({shard_, group_, key}, std::move(chunk), kind, existing_file));
}

runtime::Future<Result<bool>> ChunkDirectory::merge_into_file(PartialChunk chunk,
                                                              std::uint64_t checksum,
                                                              MergePolicy policy) {
  const ChunkKey key = get_key(chunk.id);
  return shard_.chunk_queue.submit_operation(
      group_, key, merge_into_copy({shard_, group_, key}, std::move(chunk), checksum, policy));
}

// A moving file reaches its target before it leaves its source, so the sources are listed first.
// After a change of the generation, the caller lists again.
Task<ChunkFileList> ChunkDirectory::list_files() {
  const std::uint64_t generation = shard_.disks.get_generation();
  co_await shard_.chunk_queue.wait_for_operations(group_);
  while (true) {
    const auto [sources, targets] = split_disks(shard_.disks);
    ChunkFileList files;
    const std::uint64_t move_count = shard_.counters.chunks_rebalanced;
    co_await append_listings(sources, files);
    co_await append_listings(targets, files);
    if (shard_.counters.chunks_rebalanced != move_count)
      co_await append_moved_files(targets, files);
    if (split_disks(shard_.disks).second != targets && shard_.disks.get_generation() == generation)
      continue;
    std::ranges::sort(files.chunks);
    co_return files;
  }
}

Task<void> ChunkDirectory::append_listings(DiskList disks, ChunkFileList& files) {
  std::vector<Task<ChunkFileList>> calls;
  for (DataDisk* disk : disks) {
    calls.push_back(list_disk_files({shard_.loop, *disk, group_, DataDisk::Queue::kBackground}));
  }
  for (const ChunkFileList& list : co_await runtime::when_all(shard_.loop, std::move(calls))) {
    append_keys(list.chunks, files.chunks);
    append_keys(list.temporary_files, files.temporary_files);
    append_keys(list.corruption_markers, files.corruption_markers);
  }
}

// Rebalancing moves a file only once, so a second listing has each that the first has missed.
Task<void> ChunkDirectory::append_moved_files(DiskList disks, ChunkFileList& files) {
  ChunkFileList later_files;
  co_await append_listings(std::move(disks), later_files);
  std::ranges::sort(files.chunks);
  std::erase_if(later_files.chunks,
                [&](ChunkKey key) { return std::ranges::binary_search(files.chunks, key); });
  append_keys(later_files.chunks, files.chunks);
}

Task<void> ChunkDirectory::sync_directories() {
  for (DataDisk* disk : shard_.disks.list_disks()) {
    std::ignore =
        co_await sync_group_directory({shard_.loop, *disk, group_, DataDisk::Queue::kWrite});
  }
}

Task<void> ChunkDirectory::wait_for_repair_bandwidth(ChunkKey key, std::size_t byte_count) {
  const DiskList disks = shard_.disks.rank_disks(group_, key);
  if (disks.empty()) co_return;
  const auto target = std::ranges::find_if(disks, [&](const DataDisk* disk) {
    return disk->is_writable() && !disk->is_stalled() &&
           disk->has_space(byte_count, WriteKind::kRepair);
  });
  DataDisk& disk = target == disks.end() ? *disks.back() : **target;
  co_await runtime::sleep_for(
      shard_.loop, disk.reserve_repair_bandwidth(shard_.loop.get_monotonic_time(), byte_count));
}

std::string ChunkDirectory::get_path(ChunkKey key) const {
  return fmt::format("chunks/{}/{}", get_group_directory_name(group_), get_chunk_file_name(key));
}

}  // namespace tetherfs::chunk
