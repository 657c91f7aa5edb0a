#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "storage/change_buffer.h"
#include "storage/row_page.h"

namespace tetherfs::storage {

// The pages of one store that have changed since its last flush.
struct DirtyPages {
  struct Entry {
    CachedRowKey row;
    std::uint32_t page_id = 0;
  };

  std::vector<Entry> entries;
  std::size_t byte_count = 0;  // An upper bound on their memory.
};

// Consecutive pages of one row.
struct PageRun {
  std::vector<RowPage::Pointer> pages;
  std::optional<std::string> end_column;  // Exclusive. Empty if the last page ends the row.
};

// The cached pages of one shard's rows. A page that has changes stays until their flush is visible,
// so the KeyValueStore has the current cells of every range that no page covers.
//
// Pointers and views in results are valid until the next call that adds, changes or evicts a page.
class RowCache {
 public:
  // Flushes are counted from 1, and become visible in that order.
  using FlushNumber = std::uint64_t;

  explicit RowCache(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // The pages of a disused namespace age out.
  [[nodiscard]] CacheNamespace create_namespace() { return CacheNamespace{next_namespace_++}; }

  // Returns the page whose range contains `column`, or null.
  [[nodiscard]] RowPage* find_page(CachedRowKey row, std::string_view column) {
    if (last_whole_row_ != nullptr && last_whole_row_->cache_state.row == row) {
      return last_whole_row_;
    }
    return search_page(row, column);
  }
  // Returns the end of the page or the uncached range that contains `column`, or nothing if that
  // extends to the end of the row.
  [[nodiscard]] std::optional<std::string> find_range_end(CachedRowKey row,
                                                          std::string_view column) const;
  // True if `row` has a page that is not the whole row.
  [[nodiscard]] bool is_large_row(CachedRowKey row) const { return large_rows_.contains(row); }

  // Adds those pages of `run` whose ranges are not cached.
  void insert_pages(CachedRowKey row, PageRun run);
  // Records that `row`, which has no page, has no cell.
  void insert_empty_row(CachedRowKey row);
  // Evicts until `byte_count` more bytes fit in the budget, or for a bounded number of steps.
  void evict_pages(std::size_t byte_count);

  // Each changes the cell at `position` of `page`, and adds the changed pages to `dirty_pages`.
  void put_cell(RowPage& page, RowPage::SearchResult position, std::string_view column,
                std::string_view value, DirtyPages& dirty_pages);
  static void erase_cell(RowPage& page, RowPage::SearchResult position, DirtyPages& dirty_pages);

  // Lets `dirty_pages`, whose namespace is no longer used, be evicted.
  void discard_changes(const DirtyPages& dirty_pages);

  // Starts the next flush: returns the changes of `dirty_pages`, and marks those pages clean.
  [[nodiscard]] ChangeBuffer start_flush(const DirtyPages& dirty_pages);
  // Records that the KeyValueStore shows flush `number`, which was started with `dirty_pages`.
  void finish_flush(FlushNumber number, const DirtyPages& dirty_pages);
  [[nodiscard]] FlushNumber get_started_flush_number() const { return started_flush_number_; }
  [[nodiscard]] FlushNumber get_visible_flush_number() const { return visible_flush_number_; }

  // Includes the bookkeeping.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  using RowTable = absl::flat_hash_map<CachedRowKey, RowPage*>;
  // The ranges of a row by their first columns, from "" on. An uncached range has a null page.
  using PageIndex = absl::btree_map<std::string, RowPage*, std::less<>>;

  // One table of millions of rows would stall the loop whenever it is rehashed.
  static constexpr std::size_t kTableCount = 251;

  RowTable& get_table(CachedRowKey row) { return whole_rows_[row.id % kTableCount]; }
  RowPage* search_page(CachedRowKey row, std::string_view column);
  [[nodiscard]] bool is_pinned(const RowPage& page) const;

  void insert_page(CachedRowKey row, RowPage::Pointer page,
                   std::optional<std::string_view> end_column);
  RowPage& adopt_page(RowPage::Pointer page);
  RowPage& replace_page(RowPage::Pointer page);
  void link_page(RowPage& page);
  void free_page(RowPage& page);
  void evict_page(RowPage& page);
  void split_page(RowPage& page, DirtyPages& dirty_pages);
  void merge_if_empty(RowPage& page);
  void flush_page(RowPage& page, ChangeBuffer& changes);
  [[nodiscard]] RowPage* find_listed_page(const DirtyPages::Entry& entry) const;

  const std::size_t budget_bytes_;
  std::size_t byte_count_ = 0;
  std::uint32_t next_namespace_ = 0;
  FlushNumber started_flush_number_ = 0;
  FlushNumber visible_flush_number_ = 0;

  // A cached row is in one of these two.
  std::array<RowTable, kTableCount> whole_rows_;
  absl::flat_hash_map<CachedRowKey, PageIndex> large_rows_;
  RowPage* last_whole_row_ = nullptr;  // The last such result of find_page.

  std::deque<RowPage::Pointer> pages_;  // By id, which is also the CLOCK order.
  std::vector<std::uint32_t> free_ids_;
  std::size_t clock_hand_ = 0;
};

}  // namespace tetherfs::storage
