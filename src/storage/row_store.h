#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "tetherfs/task.h"

namespace tetherfs::storage {

// Cells that are stored and cached together, such as an object's record and directory entries.
struct RowKey {
  std::uint8_t table = 0;  // 0 is reserved for the replica's own records.
  std::uint64_t id = 0;

  auto operator<=>(const RowKey&) const = default;
};

class SnapshotReader;

// The applied state of one replica: rows of cells, each row ordered by column bytes. Results never
// depend on what is cached or flushed, so every replica computes the same state.
//
// Belongs to one event loop. Writes are allowed only while a command is applied, and become durable
// atomically with that command's log index.
class RowStore {
 public:
  // Visitors return false to end the scan. They must not call the store.
  using CellVisitor = absl::FunctionRef<bool(std::string_view column, std::string_view value)>;
  using TableVisitor = absl::FunctionRef<bool(std::uint64_t row_id, std::string_view column,
                                              std::string_view value)>;

  virtual ~RowStore() = default;

  // The result is valid until the next call to the store, and must not be an argument of that call.
  [[nodiscard]] virtual std::optional<std::string_view> get(RowKey row,
                                                            std::string_view column) = 0;
  virtual void put(RowKey row, std::string_view column, std::string_view value) = 0;
  // A cell that is erased before it was ever flushed costs no disk write.
  virtual void erase(RowKey row, std::string_view column) = 0;

  // Declares that `row` has no cell, so that reads of it need no disk access while it is cached.
  virtual void declare_row_empty(RowKey row) = 0;
  // A hint that `row`, whose last cell has just been erased, is unlikely to be used again.
  virtual void release_row(RowKey /*row*/) {}

  // Visits the cells of `row` from `first_column` on.
  virtual void scan_row(RowKey row, std::string_view first_column, CellVisitor visitor) = 0;
  // Visits the cells of first_row.table from (first_row.id, first_column) on, without caching them.
  virtual void scan_table(RowKey first_row, std::string_view first_column,
                          TableVisitor visitor) = 0;

  // A hint that `rows` are about to be used. Those that are cached move to the processor's caches.
  virtual void announce_rows(std::span<const RowKey> /*rows*/) {}

  // The calls above block the loop on a cache miss, which these two avoid.
  //
  // Returns true if `column`, and `cell_count` cells of `row` from there on, are cached. Otherwise
  // queues a read of some of them.
  virtual bool prefetch_cells(RowKey /*row*/, std::string_view /*column*/,
                              std::size_t /*cell_count*/) {
    return true;
  }
  // Runs the queued reads in the background. Their cells are then likely to be cached.
  virtual Task<void> wait_for_prefetches() { co_return; }

  // Returns the state at the current applied position, or null if the store has no snapshots.
  [[nodiscard]] virtual std::shared_ptr<SnapshotReader> create_snapshot_reader() { return nullptr; }
};

}  // namespace tetherfs::storage
