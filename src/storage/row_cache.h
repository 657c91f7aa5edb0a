#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "storage/row_store.h"

namespace tetherfs::storage {

// Copies of the current cells of one shard's rows. It never holds the only copy of a change, so
// anything may be evicted.
class RowCache {
 public:
  // Separates the rows of different stores. Rows of a disused namespace age out.
  enum class Namespace : std::uint32_t {};

  // An empty value records that the cell is absent. Only an incomplete row has such cells.
  using Cells = absl::btree_map<std::string, std::optional<std::string>>;

  class Row {
   public:
    [[nodiscard]] const Cells& get_cells() const { return cells_; }
    // Returns null if the row has no record of `column`.
    [[nodiscard]] const std::optional<std::string>* find_cell(std::string_view column) const;
    // Returns the first cell at or after `column`.
    [[nodiscard]] Cells::const_iterator find_first_cell(std::string_view column) const;

    // Whether every cell that is not in get_cells is absent.
    [[nodiscard]] bool is_complete() const { return is_complete_; }
    // The row was seen to be larger than this, so loading it with that limit is pointless.
    [[nodiscard]] std::size_t get_exceeded_limit() const { return exceeded_limit_; }
    void set_exceeded_limit(std::uint32_t byte_count) { exceeded_limit_ = byte_count; }

   private:
    friend class RowCache;
    using Key = std::pair<std::uint64_t, std::uint64_t>;  // (namespace and table, row id)

    Key key_;
    Cells cells_;
    std::size_t byte_count_ = 0;
    std::uint32_t exceeded_limit_ = 0;
    bool is_complete_ = false;
    bool is_referenced_ = false;
  };

  explicit RowCache(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  [[nodiscard]] Namespace create_namespace() { return Namespace{next_namespace_++}; }

  // Evicts down to the budget, then returns the row, which is incomplete and has no cell if it was
  // not cached. Invalidates all earlier results.
  [[nodiscard]] Row& acquire_row(Namespace name_space, RowKey key);

  void set_cell(Row& row, std::string_view column, std::optional<std::string> value);

  // Records that `row` holds all cells that exist.
  void mark_complete(Row& row);

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  using RowTable = absl::flat_hash_map<Row::Key, std::unique_ptr<Row>>;

  // One table of millions of rows would stall the loop whenever it is rehashed.
  static constexpr std::size_t kTableCount = 251;

  RowTable& get_table(const Row::Key& key) { return tables_[key.second % kTableCount]; }
  void evict_next_row();
  void shrink_row(Row& row);
  Cells::iterator erase_cell(Row& row, Cells::iterator cell);
  void resize_row(Row& row, std::size_t byte_count);

  const std::size_t budget_bytes_;
  std::size_t byte_count_ = 0;
  std::uint32_t next_namespace_ = 0;
  std::array<RowTable, kTableCount> tables_;
  std::deque<Row*> eviction_queue_;  // Every row once, in CLOCK order.
  Row* last_row_ = nullptr;          // The result of the last acquire_row.
  std::string shrink_cursor_;        // The column at which shrink_row continues.
};

}  // namespace tetherfs::storage
