#include "chunk/group_removal.h"

#include "chunk/chunk_directory.h"

namespace tetherfs::chunk {

Task<void> remove_group_files(ShardContext& shard, GroupId group) {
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
