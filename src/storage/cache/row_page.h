#pragma once

#include <endian.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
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

using PageId = std::uint32_t;

// Returns the first 8 bytes of `column`, padded with zeros, as a big-endian number. It orders most
// columns without a read of their bytes.
[[nodiscard]] inline std::uint64_t get_column_prefix(std::string_view column) {
  std::uint64_t prefix = 0;
  if (column.size() >= sizeof prefix) {
    std::memcpy(&prefix, column.data(), sizeof prefix);
    return be64toh(prefix);
  }
  for (unsigned shift = 64; const char byte : column) {
    prefix |= std::uint64_t{static_cast<unsigned char>(byte)} << (shift -= 8);
  }
  return prefix;
}

// How a cached cell relates to the KeyValueStore as it is before the flush of the page's ChangeSet.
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

  // Changed only by the cache. In a frozen page, only `is_referenced` changes.
  struct CacheState {
    CachedRowKey row;
    std::uint64_t change_set_number = 0;  // Of the last ChangeSet that had this page.
    std::uint32_t change_set_index = 0;
    PageId id = 0;
    bool is_whole_row = false;
    bool is_referenced = false;
    bool is_released = false;  // See RowStore::release_row.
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

  // Makes the processor load the start of the page. Reads nothing, so it does not wait.
  void prefetch_bytes(std::size_t byte_count) const {
    const std::size_t end_offset = std::min(byte_count, kMaxPrefetchBytes);
    for (std::size_t offset = 0; offset < end_offset; offset += kCacheLineBytes) {
      __builtin_prefetch(get_bytes() + offset);
    }
  }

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
  // True if every cell is erased.
  [[nodiscard]] bool is_empty() const;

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
  // Keeps the cell as CellState::kErased if the KeyValueStore has it.
  void erase_cell(std::size_t index);
  void remove_cell(std::size_t index);
  // Forgets the changes, because a flush has taken them.
  void mark_cells_clean();
  // Removes the cells from `index` on.
  void truncate_cells(std::size_t index) { cell_count_ = index; }

  [[no_unique_address]] CacheState cache_state;

 private:
  static constexpr std::size_t kCacheLineBytes = 64;
  static constexpr std::size_t kMaxPrefetchBytes = 12 * kCacheLineBytes;
  static constexpr unsigned kOffsetBits = 26;
  static constexpr unsigned kColumnSizeBits = 10;

  struct Slot {
    std::uint64_t column_prefix;
    std::uint64_t offset : kOffsetBits;  // Of the column, which the value follows.
    std::uint64_t value_size : kOffsetBits;
    std::uint64_t column_size : kColumnSizeBits;
    CellState state : 2;
  };

  RowPage(std::string_view first_column, std::size_t capacity);

  [[nodiscard]] const char* get_bytes() const { return reinterpret_cast<const char*>(this); }
  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this); }
  [[nodiscard]] const Slot* get_slots() const { return reinterpret_cast<const Slot*>(this + 1); }
  [[nodiscard]] Slot* get_slots() { return reinterpret_cast<Slot*>(this + 1); }

  std::uint32_t cell_count_ : 32 - kColumnSizeBits = 0;
  std::uint32_t first_column_size_ : kColumnSizeBits;
  std::uint32_t capacity_;
  std::uint32_t data_offset_;  // The end of the free space.
};

// The header and the first slot share a cache line.
static_assert(sizeof(RowPage) == 48);

// A page whose cells exceed this size is split, unless it has only one. See also RowCache.
inline constexpr std::size_t kMaxPageBytes = 1792;

}  // namespace tetherfs::storage
