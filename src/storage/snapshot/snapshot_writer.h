#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "storage/cell_validator.h"
#include "storage/snapshot/snapshot_chunk.h"
#include "storage/store/store_writer.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::storage {

// Stores a received snapshot in an unused generation. A single chunk becomes a batch. Several
// become table files, which bypass the memtable and most compactions.
//
// Belongs to `loop`. Whatever it has stored precedes the writes that follow its cancellation, so an
// erasure of the generation is complete.
class SnapshotWriter {
 public:
  // `writer` must have been given the reservation of `keys`. A table ends with the chunk with which
  // its keys and values reach `table_bytes`.
  SnapshotWriter(runtime::EventLoop& loop, StoreWriter& writer, KeySpace keys,
                 std::size_t table_bytes);
  SnapshotWriter(const SnapshotWriter&) = delete;
  SnapshotWriter& operator=(const SnapshotWriter&) = delete;
  ~SnapshotWriter();

  [[nodiscard]] KeySpace get_keys() const;
  // Returns the size of all keys and values. No write may be running.
  [[nodiscard]] std::uint64_t get_cell_bytes() const;

  // Fails with Error::kInvalidArgument if a cell is malformed or out of order. Only one write runs
  // at a time, and none follows a failed or cancelled one.
  Task<Result<void>> write_chunk(SnapshotChunk chunk, CellValidator is_cell_valid);

 private:
  struct Progress;

  Task<bool> write_batch(SnapshotChunk chunk, CellValidator is_cell_valid);
  Task<bool> extend_table(SnapshotChunk chunk, CellValidator is_cell_valid);
  Task<void> ingest_table();

  runtime::EventLoop& loop_;
  StoreWriter& writer_;
  std::size_t table_bytes_;
  std::shared_ptr<Progress> progress_;  // Belongs to an executor during a write.
  std::uint64_t chunk_count_ = 0;
  std::uint64_t ingested_bytes_ = 0;
  std::optional<runtime::Future<WriteSequence>> reservation_sync_;
};

}  // namespace tetherfs::storage
