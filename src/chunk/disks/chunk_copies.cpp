#include "chunk/disks/chunk_copies.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "protocol/chunk_checksum.h"
#include "runtime/when_all.h"

namespace tetherfs::chunk {
namespace {

using Queue = DataDisk::Queue;

DiskCall make_call(LocalChunk chunk, DataDisk& disk, Queue queue) {
  return {.loop = chunk.shard.loop, .disk = disk, .group = chunk.group, .queue = queue};
}

DiskList rank_disks(LocalChunk chunk) {
  return chunk.shard.disks.rank_disks(chunk.group, chunk.key);
}

// Returns `disks` with those first for which `predicate` holds, and otherwise in the same order.
DiskList prefer_disks(const DiskList& disks, absl::FunctionRef<bool(const DataDisk*)> predicate) {
  DiskList preferred_disks;
  DiskList other_disks;
  for (DataDisk* disk : disks) (predicate(disk) ? preferred_disks : other_disks).push_back(disk);
  preferred_disks.insert(preferred_disks.end(), other_disks.begin(), other_disks.end());
  return preferred_disks;
}

// Returns those of `disks` for which `predicate` holds, in the same order.
Task<DiskList> filter_disks(LocalChunk chunk, DiskList disks,
                            bool (*predicate)(runtime::Disk&, ChunkKey)) {
  std::vector<Task<Result<bool>>> calls;
  for (DataDisk* disk : disks) {
    calls.push_back(call_disk(make_call(chunk, *disk, Queue::kRead),
                              [predicate, key = chunk.key](runtime::Disk& directory) {
                                return Result<bool>(predicate(directory, key));
                              }));
  }
  const auto results = co_await runtime::when_all(chunk.shard.loop, std::move(calls));
  DiskList matches;
  for (std::size_t index = 0; index < disks.size(); ++index) {
    if (results[index].value_or(false)) matches.push_back(disks[index]);
  }
  co_return matches;
}

bool has_file_or_marker(runtime::Disk& directory, ChunkKey key) {
  return has_chunk_file(directory, key) || has_corruption_marker(directory, key);
}

// Returns whether `disk` had the chunk's file.
Task<Result<bool>> remove_from_disk(LocalChunk chunk, DataDisk& disk) {
  return call_disk(make_call(chunk, disk, Queue::kWrite),
                   [key = chunk.key](runtime::Disk& directory) {
                     return Result<bool>(remove_chunk_file(directory, key));
                   });
}

// Does nothing once `keeper` is detached, because another file may then be the only one.
Task<void> remove_other_copies(LocalChunk chunk, const DiskList& holders, const DataDisk* keeper) {
  for (DataDisk* disk : holders) {
    if (keeper != nullptr && keeper->is_detached()) break;
    if (disk != keeper) std::ignore = co_await remove_from_disk(chunk, *disk);
  }
}

// As write_to_disk, but whatever the last periodic measurement of the space has shown.
Task<Result<void>> measure_and_write(DiskCall call, SharedChunk content, WriteKind kind) {
  DataDisk& disk = call.disk;
  const std::size_t byte_count = kChunkHeaderBytes + content->data().size();
  std::shared_ptr<void> reservation = disk.reserve_queue(byte_count);
  call.directory_mode = DataDisk::DirectoryMode::kCreate;
  co_return co_await call_disk(call, [&disk, content = std::move(content), byte_count, kind,
                                      reservation =
                                          std::move(reservation)](runtime::Disk& directory) {
    return disk.run_write(byte_count, kind, [&] { return write_chunk_file(directory, *content); });
  });
}

// Returns the first of `disks` that has taken `content`.
Task<Result<DataDisk*>> write_to_first_disk(LocalChunk chunk, DiskList disks, SharedChunk content,
                                            WriteKind kind) {
  Error error = Error::kUnavailable;
  bool has_skipped_disk = false;
  bool has_stalled_disk = false;
  for (DataDisk* disk : disks) {
    const Result<void> status =
        co_await write_to_disk(make_call(chunk, *disk, Queue::kWrite), content, kind);
    if (status) {
      if (has_skipped_disk) hit_probe<"chunk.write_bypassed_disk">();
      co_return disk;
    }
    if (status.error() == Error::kCorrupt) co_return Error::kCorrupt;
    if (status.error() == Error::kNoSpace) error = Error::kNoSpace;
    has_stalled_disk |=
        disk->is_stalled() && disk->is_writable() && disk->has_space(content->data().size(), kind);
    has_skipped_disk |= disk->is_writable();
  }
  if (has_stalled_disk) co_return Error::kUnavailable;
  if (error != Error::kNoSpace || kind != WriteKind::kNewChunk) co_return error;
  // This error can fail a client's write, and a measurement is up to kDiskTickInterval old.
  for (DataDisk* disk : disks) {
    if (disk->is_builtin() || !disk->is_writable() || disk->is_stalled()) continue;
    if (co_await measure_and_write(make_call(chunk, *disk, Queue::kWrite), content, kind))
      co_return disk;
  }
  co_return error;
}

Task<Result<PartialChunk>> read_disk_blocks(LocalChunk chunk, DataDisk& disk, Queue queue) {
  return call_disk(make_call(chunk, disk, queue),
                   [id = make_chunk_id(chunk.group, chunk.key)](runtime::Disk& directory) {
                     return read_intact_blocks(directory, id);
                   });
}

bool is_intact(const PartialChunk& blocks) {
  return blocks.has_any_block() && blocks.missing_block_indexes.empty();
}

SharedChunk make_content(PartialChunk blocks) {
  auto content = std::make_shared<proto::StoreChunkRequest>();
  *content->mutable_chunk() = blocks.id;
  content->set_checksum(protocol::compute_data_checksum(blocks.data));
  content->set_data(std::move(blocks.data));
  return content;
}

// Makes `blocks`, the intact file of `source`, durable on a disk that is not being removed.
Task<Result<DataDisk*>> keep_copy(LocalChunk chunk, DataDisk& source, PartialChunk blocks) {
  if (source.get_role() != DataDisk::Role::kRemoving) {
    const Result<void> status =
        co_await sync_group_directory(make_call(chunk, source, Queue::kWrite));
    if (!status) co_return Error::kUnavailable;
    hit_probe<"chunk.duplicate_removed">();
    co_return &source;
  }
  co_return co_await write_to_first_disk(chunk, rank_disks(chunk), make_content(std::move(blocks)),
                                         WriteKind::kRepair);
}

}  // namespace

Task<Result<void>> sync_group_directory(DiskCall call) {
  return call_disk(call, [](runtime::Disk& directory) {
    directory.sync_directory();
    return Result<void>();
  });
}

Task<Result<void>> write_to_disk(DiskCall call, SharedChunk content, WriteKind kind) {
  DataDisk& disk = call.disk;
  const std::size_t byte_count = kChunkHeaderBytes + content->data().size();
  if (!disk.is_writable() || disk.is_stalled()) co_return Error::kUnavailable;
  if (!disk.is_builtin() && !disk.has_space(byte_count, kind)) co_return Error::kNoSpace;
  co_return co_await measure_and_write(call, std::move(content), kind);
}

Task<Result<void>> write_copy(LocalChunk chunk, SharedChunk content, WriteKind kind,
                              ExistingFile existing_file) {
  DiskList disks =
      prefer_disks(rank_disks(chunk), [](const DataDisk* disk) { return !disk->has_long_queue(); });
  DiskList holders;
  if (existing_file == ExistingFile::kPossible && disks.size() > 1) {
    holders = co_await filter_disks(chunk, disks, has_file_or_marker);
    // On the same disk, the replacement is atomic.
    disks = prefer_disks(
        disks, [&](const DataDisk* disk) { return std::ranges::count(holders, disk) > 0; });
  }
  const Result<DataDisk*> keeper =
      co_await write_to_first_disk(chunk, std::move(disks), std::move(content), kind);
  if (!keeper) co_return keeper.error();
  co_await remove_other_copies(chunk, holders, *keeper);
  co_return {};
}

Task<Result<bool>> merge_into_copy(LocalChunk chunk, PartialChunk blocks, std::uint64_t checksum,
                                   MergePolicy policy) {
  DataDisk* disk = co_await find_copy(chunk);
  const bool is_new_file = disk == nullptr;
  const std::size_t byte_count = kChunkHeaderBytes + blocks.data.size();
  if (is_new_file) {
    const DiskList disks = rank_disks(chunk);
    const auto target = std::ranges::find_if(disks, [&](const DataDisk* candidate) {
      return candidate->is_writable() &&
             (candidate->is_builtin() || candidate->has_space(byte_count, WriteKind::kRepair));
    });
    if (target == disks.end()) co_return Error::kNoSpace;
    disk = *target;
  }
  std::shared_ptr<void> reservation = disk->reserve_queue(byte_count);
  DiskCall call = make_call(chunk, *disk, Queue::kWrite);
  call.directory_mode = DataDisk::DirectoryMode::kCreate;
  const Result<bool> is_complete =
      co_await call_disk(call, [blocks = std::move(blocks), checksum, policy,
                                reservation = std::move(reservation)](runtime::Disk& directory) {
        return merge_into_chunk_file(directory, blocks, checksum, policy);
      });
  if (is_complete.has_error(Error::kNotFound)) co_return Error::kUnavailable;
  co_return is_complete;
}

Task<Result<ChunkFileRead>> read_copy(LocalChunk chunk, proto::ReadChunkRequest range,
                                      CacheMode cache_mode) {
  const std::uint64_t move_count = chunk.shard.counters.chunks_rebalanced;
  bool has_skipped_disk = false;
  for (DataDisk* disk : rank_disks(chunk)) {
    DiskCall call = make_call(chunk, *disk, Queue::kRead);
    call.is_directory_stalled = &chunk.shard.is_data_directory_stalled;
    Result<ChunkFileRead> read =
        co_await call_disk(call, [range, cache_mode](runtime::Disk& directory) {
          return read_chunk_file(directory, range, cache_mode);
        });
    if (read ? read->defect != Defect::kAbsent : read.error() == Error::kInvalidArgument) {
      co_return read;
    }
    has_skipped_disk |= read.has_error(Error::kUnavailable);
  }
  if (has_skipped_disk) co_return Error::kUnavailable;
  // move_copy may have put the file on a disk that this search had passed.
  if (chunk.shard.counters.chunks_rebalanced != move_count &&
      co_await chunk.shard.chunk_queue.submit_operation(chunk.group, chunk.key, find_copy(chunk)) !=
          nullptr) {
    co_return Error::kUnavailable;
  }
  co_return ChunkFileRead{.defect = Defect::kAbsent};
}

Task<Result<PartialChunk>> read_copy_blocks(LocalChunk chunk) {
  for (DataDisk* disk : rank_disks(chunk)) {
    Result<PartialChunk> blocks = co_await read_disk_blocks(chunk, *disk, Queue::kRead);
    if (!blocks.has_error(Error::kNotFound)) co_return blocks;
  }
  co_return Error::kNotFound;
}

// Most files are on the first writable disk. The remaining disks are searched in parallel.
Task<DataDisk*> find_copy(LocalChunk chunk) {
  const DiskList disks = rank_disks(chunk);
  auto split = std::ranges::find_if(disks, &DataDisk::is_writable);
  if (split != disks.end()) ++split;
  DiskList holders = co_await filter_disks(chunk, {disks.begin(), split}, has_chunk_file);
  if (holders.empty()) holders = co_await filter_disks(chunk, {split, disks.end()}, has_chunk_file);
  co_return holders.empty() ? nullptr : holders.front();
}

Task<Result<void>> mark_copy_corrupt(LocalChunk chunk) {
  DataDisk* disk = co_await find_copy(chunk);
  if (disk == nullptr) co_return Error::kNotFound;
  co_return co_await call_disk(make_call(chunk, *disk, Queue::kWrite),
                               [key = chunk.key](runtime::Disk& directory) {
                                 return write_corruption_marker(directory, key);
                               });
}

Task<Result<void>> remove_copy(LocalChunk chunk) {
  for (DataDisk* disk : rank_disks(chunk)) {
    if ((co_await remove_from_disk(chunk, *disk)).value_or(false)) break;
  }
  co_return {};
}

Task<Result<void>> remove_temporary_copies(LocalChunk chunk) {
  for (DataDisk* disk : rank_disks(chunk)) {
    std::ignore = co_await call_disk(make_call(chunk, *disk, Queue::kWrite),
                                     [key = chunk.key](runtime::Disk& directory) {
                                       remove_temporary_file(directory, key);
                                       return Result<void>();
                                     });
  }
  co_return {};
}

Task<Result<runtime::Duration>> consolidate_copies(LocalChunk chunk) {
  DiskList holders = co_await filter_disks(chunk, rank_disks(chunk), has_file_or_marker);
  const auto is_staying = [](const DataDisk* disk) {
    return disk->get_role() != DataDisk::Role::kRemoving;
  };
  if (holders.size() == 1 && is_staying(holders.front())) co_return runtime::Duration::zero();
  holders = prefer_disks(holders, is_staying);
  bool has_corrupt_file = false;
  for (DataDisk* source : holders) {
    Result<PartialChunk> blocks = co_await read_disk_blocks(chunk, *source, Queue::kBackground);
    if (!blocks || !is_intact(*blocks)) {
      has_corrupt_file |= !blocks.has_error(Error::kNotFound);
      continue;
    }
    const std::size_t byte_count = blocks->data.size();
    const Result<DataDisk*> keeper = co_await keep_copy(chunk, *source, std::move(*blocks));
    if (!keeper) co_return keeper.error();
    co_await remove_other_copies(chunk, holders, *keeper);
    co_return (*keeper)->reserve_repair_bandwidth(chunk.shard.loop.get_monotonic_time(),
                                                  byte_count);
  }
  if (has_corrupt_file) co_return Error::kCorrupt;
  co_await remove_other_copies(chunk, holders, nullptr);  // They have only markers.
  co_return runtime::Duration::zero();
}

Task<Result<runtime::Duration>> move_copy(LocalChunk chunk, DataDisk& source, DataDisk& target) {
  Result<PartialChunk> blocks = co_await read_disk_blocks(chunk, source, Queue::kBackground);
  if (!blocks) co_return blocks.error();
  if (!is_intact(*blocks)) co_return Error::kCorrupt;
  const std::size_t byte_count = blocks->data.size();
  const Result<void> status =
      co_await write_to_disk(make_call(chunk, target, Queue::kWrite),
                             make_content(std::move(*blocks)), WriteKind::kNewChunk);
  if (!status) co_return status.error();
  ++chunk.shard.counters.chunks_rebalanced;
  co_await remove_other_copies(chunk, {&source}, &target);
  co_return target.reserve_repair_bandwidth(chunk.shard.loop.get_monotonic_time(), byte_count);
}

}  // namespace tetherfs::chunk
