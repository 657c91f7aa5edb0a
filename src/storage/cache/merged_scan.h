#pragma once

#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/cache/row_cache.h"
#include "storage/store/key_value_store.h"
#include "storage/store/store_keys.h"

namespace tetherfs::storage {

// Returns false to end the scan.
using CellKeyVisitor = absl::FunctionRef<bool(CellKey key, std::string_view value)>;

// A scan over many rows of one group, which caches nothing. It reads the KeyValueStore, except in
// the ranges of the cached pages of changed rows.
class MergedScan {
 public:
  // `changed_rows` must include each row in [first.row, last_row] that has a pinned page, and no
  // row outside that range.
  MergedScan(RowCache& cache, CacheNamespace name_space, std::vector<RowKey> changed_rows,
             CellKey first, RowKey last_row);

  // Call once.
  void visit_cells(const KeyValueReader& store, KeySpace keys, CellKeyVisitor visitor);

 private:
  // Sets `page_` to the next cached page from `row_` and `column_` on, or to null.
  void find_next_page();
  // Visits `page_` and advances to the next one. Returns false if `visitor` did.
  bool visit_page(CellKeyVisitor visitor);
  [[nodiscard]] bool is_in_visited_page(CellKey key) const;

  RowCache& cache_;
  CacheNamespace name_space_;
  std::vector<RowKey> later_rows_;  // A min-heap, because most scans end early.
  CellKey first_;
  RowKey last_row_;

  RowKey row_;
  std::optional<std::string> column_;  // Empty at the end of `row_`.
  const RowPage* page_ = nullptr;

  // The end of the last visited page.
  std::optional<RowKey> visited_row_;
  std::optional<std::string> visited_end_column_;
};

}  // namespace tetherfs::storage
