#pragma once

#include <cstddef>
#include <deque>

#include <absl/container/btree_map.h>

#include "chunk/catalog.h"
#include "chunk/chunk_directory.h"
#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Copies the listed chunks that a replica lacks from the group's replicas, one at a time and at a
// limited rate. It retries a chunk until it succeeds or the chunk is no longer listed.
class ChunkFetcher {
 public:
  // The references must outlive the fetcher.
  ChunkFetcher(ShardContext& shard, GroupId group, const Catalog& catalog,
               ChunkDirectory& directory)
      : shard_(shard), group_(group), catalog_(catalog), directory_(directory) {}

  // Returns false if the defect was known. An absent chunk is not fetched if its file has appeared.
  bool add_chunk(ChunkKey key, Defect defect);
  void remove_chunk(ChunkKey key) { missing_chunks_.erase(key); }
  // Keeps a chunk that was added as damaged.
  void remove_if_absent(ChunkKey key);

  [[nodiscard]] std::size_t get_missing_count() const { return missing_chunks_.size(); }

 private:
  struct QueuedChunk {
    ChunkKey key;
    runtime::MonotonicTime due_time;
  };

  void queue_chunk(ChunkKey key);
  Task<void> fetch_queued_chunks();
  Task<Result<void>> restore_chunk(ChunkKey key);
  Task<Result<SharedChunk>> download_chunk(ChunkKey key, const proto::ChunkRecord& record);

  ShardContext& shard_;
  GroupId group_;
  const Catalog& catalog_;
  ChunkDirectory& directory_;
  absl::btree_map<ChunkKey, Defect> missing_chunks_;
  std::deque<QueuedChunk> queue_;  // May also hold chunks that are no longer missing.
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
