#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "storage/row_store.h"

namespace tetherfs::storage {

// Separates the rows of different stores in one cache.
enum class CacheNamespace : std::uint32_t {};

struct CachedRowKey {
  CachedRowKey() = default;
  CachedRowKey(CacheNamespace row_namespace, RowKey row)
      : id(row.id), name_space(row_namespace), table(row.table) {}

  [[nodiscard]] RowKey get_row() const { return {table, id}; }
  bool operator==(const CachedRowKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CachedRowKey& key) {
    return Hash::combine(std::move(hash), key.id,
                         static_cast<std::uint64_t>(key.name_space) << 8 | key.table);
  }

  std::uint64_t id = 0;
  CacheNamespace name_space{};
  std::uint8_t table = 0;
};

// How a cached cell relates to the KeyValueStore, with all started flushes counted as written.
enum class CellState : std::uint8_t {
  kClean,
  kInserted,  // The store lacks the cell.
  kUpdated,   // The store has another value.
  kErased,    // Only the store has the cell.
};

// All cells of one row within a range of columns, in one allocation: this header, the slots in
// column order, free space, and the bytes of the cells. Most rows have a single page.
class RowPage {
 public:
  struct Deleter {
    void operator()(RowPage* page) const { ::operator delete(page, page->capacity_); }
  };
  using Pointer = std::unique_ptr<RowPage, Deleter>;

  // Changed only by RowCache.
  struct CacheState {
    CachedRowKey row;
    std::uint64_t flush_number = 0;  // Of the last flush that has changes of this page.
    std::uint32_t id = 0;
    bool is_whole_row = false;
    bool is_dirty = false;
    bool is_referenced = false;
  };

  // Returns a page whose range begins at `first_column`, with at least `free_bytes` for cells.
  [[nodiscard]] static Pointer create_page(std::string_view first_column, std::size_t free_bytes);
  // As create_page, with the cache state and the cells [begin_index, end_index) of this page.
  [[nodiscard]] Pointer copy_cells(std::string_view first_column, std::size_t begin_index,
                                   std::size_t end_index, std::size_t free_bytes) const;

  [[nodiscard]] static std::size_t count_cell_bytes(std::string_view column,
                                                    std::string_view value) {
    return sizeof(Slot) + column.size() + value.size();
  }
  [[nodiscard]] std::size_t count_bytes(std::size_t begin_index, std::size_t end_index) const;
  // Returns the size of the allocation.
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }

  [[nodiscard]] std::string_view get_first_column() const {
    return {get_bytes() + capacity_ - first_column_size_, first_column_size_};
  }

  // Cells with CellState::kErased are included.
  [[nodiscard]] std::size_t get_cell_count() const { return cell_count_; }
  [[nodiscard]] std::string_view get_column(std::size_t index) const {
    const Slot& slot = get_slots()[index];
    return {get_bytes() + slot.offset, slot.column_size};
  }
  [[nodiscard]] std::string_view get_value(std::size_t index) const {
    const Slot& slot = get_slots()[index];
    return {get_bytes() + slot.offset + slot.column_size, slot.value_size};
  }
  [[nodiscard]] CellState get_state(std::size_t index) const { return get_slots()[index].state; }
  void set_state(std::size_t index, CellState state) { get_slots()[index].state = state; }

  struct SearchResult {
    std::size_t index = 0;  // Of the first cell at or after the column.
    bool is_match = false;
  };
  [[nodiscard]] SearchResult search_column(std::string_view column) const;
  // Returns nothing unless `position` matches a cell that is not erased.
  [[nodiscard]] std::optional<std::string_view> find_value(SearchResult position) const {
    if (!position.is_match || get_state(position.index) == CellState::kErased) return std::nullopt;
    return get_value(position.index);
  }
  // Visits the cells from `first_column` on that are not erased. Returns false if `visitor` did.
  bool visit_cells(std::string_view first_column, RowStore::CellVisitor visitor) const;

  // Inserts or replaces the cell at `position`. Returns false, with no effect, if it does not fit.
  [[nodiscard]] bool try_set_cell(SearchResult position, std::string_view column,
                                  std::string_view value, CellState state);
  // The cell must fit and follow all others.
  void append_cell(std::string_view column, std::string_view value, CellState state);
  void remove_cell(std::size_t index);
  // Removes the cells from `index` on.
  void truncate_cells(std::size_t index) { cell_count_ = index; }

  CacheState cache_state;

 private:
  struct Slot {
    std::uint32_t column_prefix;  // Orders most columns without a read of their bytes.
    std::uint32_t offset;         // Of the column, which the value follows.
    std::uint32_t value_size;
    std::uint16_t column_size;
    CellState state;
  };

  RowPage(std::string_view first_column, std::size_t capacity);

  [[nodiscard]] const char* get_bytes() const { return reinterpret_cast<const char*>(this); }
  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this); }
  [[nodiscard]] const Slot* get_slots() const { return reinterpret_cast<const Slot*>(this + 1); }
  [[nodiscard]] Slot* get_slots() { return reinterpret_cast<Slot*>(this + 1); }

  std::uint32_t capacity_;
  std::uint32_t first_column_size_;
  std::uint32_t data_offset_;  // The end of the free space.
  std::uint32_t cell_count_ = 0;
};

// A page whose cells exceed this size is split, unless it has only one.
inline constexpr std::size_t kMaxPageBytes = 2048;

}  // namespace tetherfs::storage
