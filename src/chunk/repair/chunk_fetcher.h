#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "chunk/catalog.h"
#include "chunk/files/chunk_directory.h"
#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Copies the replicated chunks that a replica lacks from the group's replicas, several at a time
// and within the repair rate of each disk. It retries a chunk until it succeeds or the chunk is no
// longer replicated.
//
// A chunk that no replica can supply is *lost*. It remains missing, but neither delays other chunks
// nor keeps the group from moving. Those of its blocks that some replica has are still copied.
class ChunkFetcher {
 public:
  // The references must outlive the fetcher.
  ChunkFetcher(ShardContext& shard, GroupId group, const Catalog& catalog,
               ChunkDirectory& directory)
      : shard_(shard), group_(group), catalog_(catalog), directory_(directory) {}

  // Returns false if the defect was known. An absent chunk is not fetched if its file has appeared.
  bool add_chunk(ChunkKey key, Defect defect);
  void remove_chunk(ChunkKey key);
  // Keeps a chunk that was added as corrupt.
  void remove_if_absent(ChunkKey key);
  // Adds blocks to the file of a missing chunk, as merge_into_chunk_file does. `chunk` must have
  // the listed length.
  Task<Result<void>> merge_blocks(PartialChunk chunk, MergePolicy policy);

  [[nodiscard]] bool is_missing(ChunkKey key) const { return missing_chunks_.contains(key); }
  [[nodiscard]] bool is_absent(ChunkKey key) const {
    const auto chunk = missing_chunks_.find(key);
    return chunk != missing_chunks_.end() && chunk->second == Defect::kAbsent;
  }
  [[nodiscard]] bool is_lost(ChunkKey key) const { return lost_chunks_.contains(key); }
  [[nodiscard]] std::size_t get_missing_count() const { return missing_chunks_.size(); }
  // As ReplicaStatus.missing_chunk_digest.
  [[nodiscard]] std::uint64_t get_missing_digest() const { return missing_digest_; }
  [[nodiscard]] std::size_t get_lost_count() const { return lost_chunks_.size(); }

 private:
  struct QueuedChunk {
    ChunkKey key;
    runtime::MonotonicTime due_time;
  };

  void queue_chunk(ChunkKey key);
  void add_worker();
  // A worker with a `reservation` is an additional one, and stops at its first failure.
  Task<void> fetch_queued_chunks(std::optional<MemoryBudget::Reservation> reservation);
  Task<Result<void>> fetch_chunk(ChunkKey key);
  void record_lost_chunk(ChunkKey key);
  Task<void> retry_lost_chunks();
  [[nodiscard]] std::vector<ServerId> list_abandoned_servers() const;
  Task<Result<void>> restore_chunk(ChunkKey key);
  Task<Result<SharedChunk>> download_chunk(ChunkKey key, const proto::ChunkRecord& record);
  Task<Result<void>> copy_intact_blocks(ChunkKey key);
  // Reads as many of `max_bytes` as the server's FetchWindow admits.
  Task<Result<std::string>> read_within_window(ChunkKey key, std::uint32_t offset,
                                               std::uint32_t max_bytes);
  Task<Result<std::string>> read_range(ChunkKey key, std::uint32_t offset, std::uint32_t length);

  ShardContext& shard_;
  GroupId group_;
  const Catalog& catalog_;
  ChunkDirectory& directory_;
  absl::btree_map<ChunkKey, Defect> missing_chunks_;
  std::uint64_t missing_digest_ = 0;
  std::deque<QueuedChunk> queue_;          // May also hold chunks that are no longer missing.
  absl::btree_set<ChunkKey> lost_chunks_;  // A subset of the missing chunks.
  // When a source was first unavailable since the queue was last empty.
  std::optional<runtime::MonotonicTime> first_unavailable_time_;
  bool has_primary_worker_ = false;
  runtime::TaskScope workers_;
  runtime::TaskScope retry_task_;
};

}  // namespace tetherfs::chunk
