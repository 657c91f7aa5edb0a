#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "storage/cache/change_set.h"
#include "storage/cache/row_page.h"
#include "storage/cache/row_table.h"

namespace tetherfs::storage {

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
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache();

  // The pages of a disused namespace age out.
  [[nodiscard]] CacheNamespace create_namespace() { return CacheNamespace{next_namespace_++}; }

  // Returns the page whose range contains `column`, or null.
  [[nodiscard]] RowPage* find_page(CachedRowKey row, std::string_view column);
  // Returns the end of the page or the uncached range that contains `column`, or nothing if that
  // extends to the end of the row.
  [[nodiscard]] std::optional<std::string> find_range_end(CachedRowKey row,
                                                          std::string_view column);
  // As PageIndex::find_next_column.
  [[nodiscard]] std::optional<std::string> find_next_column(CachedRowKey row,
                                                            std::string_view column);
  void prefetch_rows(CacheNamespace name_space, std::span<const RowKey> rows) const {
    rows_.prefetch_rows(name_space, rows);
  }
  // True if `row` has a page that is not the whole row.
  [[nodiscard]] bool is_large_row(CachedRowKey row) { return find_row(row).index != nullptr; }

  // Adds those pages of `run` whose ranges are not cached.
  void insert_pages(CachedRowKey row, PageRun run);
  // Records that `row`, which has no page, has no cell.
  void insert_empty_row(CachedRowKey row);
  // Evicts until `byte_count` more bytes fit in the budget, or for a bounded number of steps.
  void evict_pages(std::size_t byte_count);

  // The pages of the result are pinned until it is passed to end_change_set.
  [[nodiscard]] std::shared_ptr<ChangeSet> begin_change_set();
  // Call once the KeyValueStore shows `changes`, or if their namespace is no longer used. Empties
  // `changes` and returns its former content.
  ChangeSet end_change_set(ChangeSet& changes);
  // Adds `page` to `changes`, or a copy of it if it is frozen, and returns the page to change.
  [[nodiscard]] RowPage& make_writable(RowPage& page, ChangeSet& changes);
  // Sets the cell at `position` of `page`, which is in `changes`.
  void put_cell(RowPage& page, RowPage::SearchResult position, std::string_view column,
                std::string_view value, ChangeSet& changes);
  // Frees `page`, which is in `changes` but does not differ from the KeyValueStore.
  void drop_unchanged_page(RowPage& page, ChangeSet& changes);
  // Frees those of `ids` that are still empty, and are released or part of a large row.
  void drop_empty_pages(std::span<const PageId> ids);

  FlushNumber start_flush() { return ++started_flush_number_; }
  void finish_flush(FlushNumber number);
  [[nodiscard]] FlushNumber get_started_flush_number() const { return started_flush_number_; }
  [[nodiscard]] FlushNumber get_visible_flush_number() const { return visible_flush_number_; }

  // Includes the bookkeeping.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  RowTable::Row find_row(CachedRowKey row);
  [[nodiscard]] bool is_pinned(const RowPage& page) const {
    return change_sets_.contains(page.cache_state.change_set_number);
  }

  void insert_page(CachedRowKey row, RowPage::Pointer page,
                   std::optional<std::string_view> end_column);
  PageIndex& find_or_create_index(CachedRowKey row);
  RowPage& adopt_page(RowPage::Pointer page);
  RowPage::Pointer replace_page(RowPage::Pointer page);
  void free_page(RowPage& page);
  void evict_page(RowPage& page);
  // Makes `page` the first page of a large row, if it is a whole row.
  void index_page(RowPage& page);
  // Splits `page` before the cell at `index`, which is not 0, and puts `cell_page` in between.
  void insert_cell_page(RowPage& page, std::size_t index, RowPage::Pointer cell_page,
                        ChangeSet& changes);
  void split_page(RowPage& page, ChangeSet& changes);

  const std::size_t budget_bytes_;
  std::size_t byte_count_ = 0;
  std::uint32_t next_namespace_ = 0;
  FlushNumber started_flush_number_ = 0;
  FlushNumber visible_flush_number_ = 0;

  RowTable rows_;
  // The last result of find_row, unless `rows_` has changed since.
  std::optional<CachedRowKey> last_key_;
  RowTable::Row last_row_;

  std::uint64_t last_change_set_number_ = 0;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<ChangeSet>> change_sets_;

  std::deque<RowPage::Pointer> pages_;  // By id, which is also the CLOCK order.
  std::deque<PageId> free_ids_;
  std::size_t clock_hand_ = 0;
};

}  // namespace tetherfs::storage
