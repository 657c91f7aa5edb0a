#pragma once

#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "chunk/chunk_file.h"
#include "chunk/shard_context.h"
#include "runtime/future.h"
#include "storage/background.h"
#include "tetherfs/task.h"

namespace tetherfs::chunk {

using SharedChunk = std::shared_ptr<const proto::StoreChunkRequest>;

// Runs the functions of chunk_file.h for one group on the executors, even if the Future is dropped.
// Except for reads, the calls for one chunk take effect in the order in which they were made.
class ChunkDirectory {
 public:
  // Blocks to open or create the directory.
  ChunkDirectory(ShardContext& shard, GroupId group)
      : shard_(shard),
        group_(group),
        disk_(shard.disk.open_subdirectory(get_group_directory_name(group))) {}

  static runtime::Future<bool> has_directory(ShardContext& shard, GroupId group) {
    return storage::run_in_background(
        *shard.executors.readers.front(), shard.loop, [&disk = shard.disk, group] {
          return disk.has_subdirectory(get_group_directory_name(group));
        });
  }

  runtime::Future<Result<void>> write_file(SharedChunk chunk) {
    const ChunkKey key = get_key(chunk->chunk());
    return run_in_order(
        key, [disk = disk_, chunk = std::move(chunk)] { return write_chunk_file(*disk, *chunk); });
  }

  runtime::Future<Result<bool>> merge_into_file(PartialChunk chunk, std::uint64_t checksum,
                                                MergePolicy policy) {
    const ChunkKey key = get_key(chunk.id);
    return run_in_order(key, [disk = disk_, chunk = std::move(chunk), checksum, policy] {
      return merge_into_chunk_file(*disk, chunk, checksum, policy);
    });
  }

  runtime::Future<Result<ChunkFileRead>> read_file(proto::ReadChunkRequest range,
                                                   CacheMode cache_mode) {
    return run_on_reader([disk = disk_, range = std::move(range), cache_mode] {
      return read_chunk_file(*disk, range, cache_mode);
    });
  }

  runtime::Future<Result<PartialChunk>> read_blocks(ChunkKey key) {
    return run_on_reader(
        [disk = disk_, id = make_chunk_id(group_, key)] { return read_intact_blocks(*disk, id); });
  }

  runtime::Future<bool> has_file(ChunkKey key) {
    return run_in_order(key, [disk = disk_, key] { return has_chunk_file(*disk, key); });
  }

  // Includes the file of every earlier write, also of another ChunkDirectory of the group.
  Task<ChunkFileList> list_files() {
    for (runtime::Executor* writer : shard_.executors.writers) {
      co_await storage::run_in_background(*writer, shard_.loop, [] { return std::monostate(); });
    }
    co_return co_await run_on_reader([disk = disk_] { return list_chunk_files(*disk); });
  }

  runtime::Future<std::monostate> remove_file(ChunkKey key) {
    return run_removal(key, remove_chunk_file);
  }

  runtime::Future<std::monostate> remove_temporary(ChunkKey key) {
    return run_removal(key, remove_temporary_file);
  }

  runtime::Future<Result<void>> mark_damaged(ChunkKey key) {
    return run_in_order(key, [disk = disk_, key] { return write_damage_marker(*disk, key); });
  }

  // Makes the completed removals durable.
  runtime::Future<std::monostate> sync_directory() {
    return run_removal({}, [](runtime::Disk& disk, ChunkKey /*key*/) { disk.sync_directory(); });
  }

  [[nodiscard]] std::string get_path(ChunkKey key) const {
    return disk_->get_path(get_chunk_file_name(key));
  }

 private:
  template <typename Function>
  runtime::Future<std::invoke_result_t<Function>> run_in_order(ChunkKey key, Function function) {
    return run_on(shard_.executors.writers, to_underlying(group_) + key.counter,
                  std::move(function));
  }

  template <typename Function>
  runtime::Future<std::invoke_result_t<Function>> run_on_reader(Function function) {
    return run_on(shard_.executors.readers, to_underlying(group_) + ++read_count_,
                  std::move(function));
  }

  template <typename Function>
  runtime::Future<std::invoke_result_t<Function>> run_on(
      const std::vector<runtime::Executor*>& executors, std::uint64_t index, Function function) {
    return storage::run_in_background(*executors[index % executors.size()], shard_.loop,
                                      std::move(function));
  }

  runtime::Future<std::monostate> run_removal(ChunkKey key,
                                              void (*remove)(runtime::Disk&, ChunkKey)) {
    return run_in_order(key, [disk = disk_, key, remove] {
      remove(*disk, key);
      return std::monostate();
    });
  }

  ShardContext& shard_;
  GroupId group_;
  std::shared_ptr<runtime::Disk> disk_;  // Shared with the callbacks on the executors.
  std::uint64_t read_count_ = 0;
};

}  // namespace tetherfs::chunk
