#pragma once

#include <string>
#include <utility>

#include "chunk/disks/chunk_copies.h"
#include "chunk/files/chunk_file.h"
#include "chunk/shard_context.h"
#include "runtime/future.h"
#include "tetherfs/task.h"

namespace tetherfs::chunk {

// Returns an empty list if the directory of `call` is absent or its disk is detached.
Task<ChunkFileList> list_disk_files(DiskCall call);

// The files of one group on all disks of the server. chunk_copies.h describes the operations. Those
// that return a Future run even if it is dropped or this object is destroyed, and take effect for
// each chunk in the order of the calls.
class ChunkDirectory {
 public:
  ChunkDirectory(ShardContext& shard, GroupId group) : shard_(shard), group_(group) {}

  runtime::Future<Result<void>> write_file(SharedChunk chunk, WriteKind kind,
                                           ExistingFile existing_file);
  runtime::Future<Result<bool>> merge_into_file(PartialChunk chunk, std::uint64_t checksum,
                                                MergePolicy policy);
  runtime::Future<DataDisk*> find_file(ChunkKey key) { return run_in_order(key, find_copy); }
  runtime::Future<Result<void>> remove_file(ChunkKey key) { return run_in_order(key, remove_copy); }
  runtime::Future<Result<void>> remove_temporary(ChunkKey key) {
    return run_in_order(key, remove_temporary_copies);
  }
  runtime::Future<Result<void>> mark_corrupt(ChunkKey key) {
    return run_in_order(key, mark_copy_corrupt);
  }
  runtime::Future<Result<runtime::Duration>> consolidate_files(ChunkKey key) {
    return run_in_order(key, consolidate_copies);
  }

  Task<Result<ChunkFileRead>> read_file(const proto::ReadChunkRequest& range,
                                        CacheMode cache_mode) {
    return read_copy({shard_, group_, get_key(range.chunk())}, range, cache_mode);
  }
  Task<Result<PartialChunk>> read_blocks(ChunkKey key) {
    return read_copy_blocks({shard_, group_, key});
  }

  // Includes the file of every earlier write. A key may appear once for each disk.
  Task<ChunkFileList> list_files();
  // Makes the completed removals durable.
  Task<void> sync_directories();
  // Waits until the disk that would take the chunk may repair `byte_count` bytes.
  Task<void> wait_for_repair_bandwidth(ChunkKey key, std::size_t byte_count);

  // Returns the path of the file below any disk, for messages.
  [[nodiscard]] std::string get_path(ChunkKey key) const;

 private:
  template <typename T>
  runtime::Future<T> run_in_order(ChunkKey key, Task<T> (*operation)(LocalChunk)) {
    return shard_.chunk_queue.submit_operation(group_, key, operation({shard_, group_, key}));
  }

  Task<void> append_listings(DiskList disks, ChunkFileList& files);
  Task<void> append_moved_files(DiskList disks, ChunkFileList& files);

  ShardContext& shard_;
  GroupId group_;
};

}  // namespace tetherfs::chunk
