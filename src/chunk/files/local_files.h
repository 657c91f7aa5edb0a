#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "chunk/catalog.h"
#include "chunk/files/chunk_directory.h"
#include "chunk/repair/chunk_fetcher.h"
#include "chunk/shard_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// The chunk files of one replica, which it keeps equal to its catalog.
//
// A file usually arrives before the entry that lists it, and is undecided until then. It is removed
// once the watermark passes it unlisted, unless chunk/retention.h applies. A replicated chunk
// without an intact file is fetched, and the file of a chunk that has moved into a stripe is
// removed.
class LocalFiles {
 public:
  // `shard` and `catalog` must outlive this object.
  LocalFiles(ShardContext& shard, GroupId group, const Catalog& catalog);

  // Starts a paced comparison of all files with the catalog. Call after each Catalog::load.
  void start_reconciliation();
  // Does so if the generation of the disks has changed since the last comparison began, or if a
  // retention has ended.
  void follow_disks();
  // Call after each Catalog::apply.
  void follow_changes(const Catalog::Changes& changes);

  // Succeeds once the chunk's file is durable. Error::kChunkExpired means that the chunk will never
  // be listed. The write proceeds even if the Future is dropped.
  runtime::Future<Result<void>> store_chunk(SharedChunk chunk);
  // As in ChunkFetcher.
  Task<Result<void>> merge_blocks(PartialChunk chunk, MergePolicy policy) {
    return fetcher_.merge_blocks(std::move(chunk), policy);
  }
  // Gives Error::kNotFound if the first byte is corrupt or missing. Any defect starts a repair.
  Task<Result<proto::ReadChunkReply>> read_chunk(const proto::ReadChunkRequest& range);
  // Returns true, and starts a repair, if the chunk is listed and `range` is corrupt or absent.
  Task<bool> verify_chunk(const proto::ReadChunkRequest& range);

  // Starts a repair if the chunk is listed or becomes so.
  void record_defect(ChunkKey key, Defect defect);

  // Returns whether this replica needs the copy that a former replica has.
  [[nodiscard]] proto::OfferChunksReply::State get_offer_state(ChunkKey key) const;

  // The listed chunks that are known to have no intact file.
  [[nodiscard]] std::size_t get_missing_count() const { return fetcher_.get_missing_count(); }
  [[nodiscard]] std::uint64_t get_missing_digest() const { return fetcher_.get_missing_digest(); }
  [[nodiscard]] bool is_lost(ChunkKey key) const { return fetcher_.is_lost(key); }
  // Those of them that no replica can supply.
  [[nodiscard]] std::size_t get_lost_count() const { return fetcher_.get_lost_count(); }
  // True from the instant at which a disk is lost, so no move counts the copies that it had.
  [[nodiscard]] bool is_reconciling() const {
    return reconciliation_.get_task_count() > 0 || generation_ != shard_.disks.get_generation();
  }
  [[nodiscard]] bool has_duplicates() const { return duplicate_removal_.get_task_count() > 0; }
  // True if every listed chunk is known to have a durable file, or to be lost.
  [[nodiscard]] bool holds_all_chunks() const {
    return !is_reconciling() && get_missing_count() == get_lost_count() &&
           writes_.get_task_count() == 0;
  }

 private:
  Task<Result<void>> write_file(SharedChunk chunk);
  void repair_defect(ChunkKey key, Defect defect);
  Task<void> reconcile_files();
  void reconcile_file(ChunkKey key);
  Task<void> remove_duplicates(std::vector<ChunkKey> keys);
  void remove_abandoned_files();
  [[nodiscard]] bool is_retained(ChunkKey key) const;
  void remove_unless_retained(ChunkKey key);
  void queue_removal(ChunkKey key);
  Task<void> remove_queued_files();

  ShardContext& shard_;
  GroupId group_;
  const Catalog& catalog_;
  ChunkDirectory directory_;
  std::uint64_t generation_ = 0;  // Of the disks when the last reconciliation began.
  // Of the files that were retained since then.
  std::optional<Term> max_retained_term_;
  absl::btree_map<ChunkKey, Defect> undecided_files_;
  // Those written during a reconciliation, whose listing may lack them or have an earlier file.
  absl::btree_set<ChunkKey> recent_keys_;
  // Removed one at a time, so that deleting a large file does not delay writes.
  std::deque<ChunkKey> removal_queue_;
  ChunkFetcher fetcher_;
  runtime::TaskScope writes_;
  runtime::TaskScope removal_;
  runtime::TaskScope duplicate_removal_;
  runtime::TaskScope reconciliation_;
};

}  // namespace tetherfs::chunk
