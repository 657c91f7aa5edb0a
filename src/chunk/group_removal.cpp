#include "chunk/group_removal.h"

#include <variant>

#include "chunk/chunk_directory.h"

namespace tetherfs::chunk {

Task<void> remove_group_files(ShardContext& shard, GroupId group) {
  // The writes of a destroyed ChunkGroup still run.
  for (runtime::Executor* writer : shard.executors.writers) {
    co_await storage::run_in_background(*writer, shard.loop, [] { return std::monostate(); });
  }
  ChunkDirectory directory(shard, group);
  const ChunkFileList files = co_await directory.list_files();
  for (const ChunkKey key : files.temporary_files) co_await directory.remove_temporary(key);
  for (const ChunkKey key : files.chunks) {
    co_await directory.remove_file(key);
    ++shard.counters.chunk_files_removed;
  }
  co_await directory.sync_directory();
}

}  // namespace tetherfs::chunk
