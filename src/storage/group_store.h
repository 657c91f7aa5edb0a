#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "storage/cache/merged_scan.h"
#include "storage/log/log_types.h"
#include "storage/row_store.h"
#include "storage/shard_store.h"
#include "storage/snapshot/snapshot_reader.h"
#include "storage/snapshot/snapshot_writer.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::storage {

// The applied state of one replica, as a write-back cache over the server's KeyValueStore. After a
// crash it holds the cells and replica metadata of one applied position, which is at least the last
// durable position.
//
// Belongs to the loop of its ShardStore. The stores of a shard share one cache, so a call to any of
// them invalidates the result of get.
// Between a write and the next set_applied_position, only RowStore methods and
// set_replica_metadata may be called.
class GroupStore final : public RowStore {
 public:
  // Opens the group's state, which is empty at position {0, 0} for a new group. Throws SetupError
  // for a newer format. A group is opened again with the same StoreWriter only after erase_group.
  GroupStore(ShardStore& shard, GroupId group);
  GroupStore(const GroupStore&) = delete;
  GroupStore& operator=(const GroupStore&) = delete;
  ~GroupStore() override;

  // Durably erases all state of `group`, which is not open. Set `has_existed` unless the group is
  // new: an earlier erasure of its cells may not be durable yet.
  static Task<void> erase_group(ShardStore& shard, GroupId group, bool has_existed = true);

  [[nodiscard]] std::optional<std::string_view> get(RowKey row, std::string_view column) override;
  void put(RowKey row, std::string_view column, std::string_view value) override;
  void erase(RowKey row, std::string_view column) override;
  void declare_row_empty(RowKey row) override;
  void release_row(RowKey row) override;
  void scan_row(RowKey row, std::string_view first_column, CellVisitor visitor) override;
  void scan_table(RowKey first_row, std::string_view first_column, TableVisitor visitor) override;
  void announce_rows(std::span<const RowKey> rows) override {
    shard_.cache_.prefetch_rows(cache_namespace_, rows);
  }
  bool prefetch_cells(RowKey row, std::string_view column, std::size_t cell_count) override;
  Task<void> wait_for_prefetches() override;
  [[nodiscard]] std::shared_ptr<SnapshotReader> create_snapshot_reader() override;

  // Appends each later effect to `effects`, until a call with null.
  void record_effects(std::string* effects) { effects_ = effects; }

  // Call after applying each entry, even one without writes. Starts flushes as the budgets require.
  void set_applied_position(LogPosition position);
  [[nodiscard]] LogPosition get_applied_position() const { return applied_position_; }

  // Opaque and small, such as the membership. Setting it counts as a write.
  void set_replica_metadata(std::string metadata);
  [[nodiscard]] const std::string& get_replica_metadata() const { return replica_metadata_; }

  // Returns the size of all keys and values.
  [[nodiscard]] std::uint64_t get_cell_bytes() const { return cell_bytes_; }

  // The log may be compacted up to this position. Cheap enough to poll on every tick.
  [[nodiscard]] LogPosition get_durable_position();

  // Makes the durable position reach min(index, applied index) within about
  // StoreOptions::sync_interval. Repeating the call with the same `index` is cheap.
  void request_sync(LogIndex index);

  // Syncs at once. Completes when the position that was applied at its start is durable.
  Task<void> sync_applied_state();

  // Starts receiving a snapshot and discards any unfinished one. Until commit_snapshot, the old
  // state stays in use and entries may still be applied to it.
  void begin_snapshot();
  // Discards what has been received of an unfinished snapshot.
  void abandon_snapshot();

  // As SnapshotWriter::write_chunk. The Task must finish or be cancelled before the snapshot is
  // abandoned.
  Task<Result<void>> write_snapshot_chunk(SnapshotChunk chunk,
                                          CellValidator is_cell_valid = accept_any_cell);

  // Replaces the state by the received snapshot, whose write_snapshot_chunk calls must all have
  // completed. The caller then reloads its state machine, and awaits sync_applied_state before it
  // writes reset_log or acknowledges the snapshot: until then a crash may restore the old state.
  void commit_snapshot(LogPosition position, std::string replica_metadata);

  // Hashes all cells, whatever is cached or flushed. Blocks for a scan of the whole group.
  [[nodiscard]] std::uint64_t compute_digest() const;

 private:
  friend class ShardStore;

  void load_manifest();
  [[nodiscard]] Mutation encode_manifest() const;
  // Returns a generation that the group has never used on this server.
  KeySpace reserve_generation();
  void erase_in_background(std::string first_key, std::string end_key);

  // Returns the page that contains `column`. A miss also loads up to `cell_count` cells from there.
  RowPage& acquire_page(RowKey row, std::string_view column, std::size_t cell_count = 1);
  void set_cell(CellKey key, std::optional<std::string_view> value);
  // Returns the number of changed pages that it had to merge.
  std::size_t scan_rows(CellKey first, RowKey last_row, CellKeyVisitor visitor) const;

  void start_flush();
  // Writes the changes and `mutations` atomically with the manifest of the applied position.
  void flush_with_manifest(WriteBatch mutations);
  void discard_changes();
  [[nodiscard]] bool is_flushing() const { return !flushes_.empty() && !flushes_.back()->sequence; }

  ShardStore& shard_;
  KeySpace keys_;
  std::optional<SnapshotWriter> snapshot_writer_;  // Of the snapshot that is being received.
  std::uint32_t last_generation_ = 0;
  CacheNamespace cache_namespace_;
  std::string replica_metadata_;
  std::uint64_t cell_bytes_ = 0;
  bool is_applying_ = false;
  std::string* effects_ = nullptr;

  std::shared_ptr<ChangeSet> changes_;  // Since the last flush.

  // A position passes through these in order.
  LogPosition applied_position_;
  LogPosition flushed_position_;
  std::deque<std::shared_ptr<ShardStore::Flush>> flushes_;
  LogPosition durable_position_;
};

}  // namespace tetherfs::storage
