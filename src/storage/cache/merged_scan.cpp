#include "storage/cache/merged_scan.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tetherfs::storage {

MergedScan::MergedScan(RowCache& cache, CacheNamespace name_space, std::vector<RowKey> changed_rows,
                       CellKey first, RowKey last_row)
    : cache_(cache),
      name_space_(name_space),
      later_rows_(std::move(changed_rows)),
      first_(first),
      last_row_(last_row) {
  std::ranges::make_heap(later_rows_, std::greater());
  find_next_page();
}

void MergedScan::visit_cells(const KeyValueReader& store, KeySpace keys, CellKeyVisitor visitor) {
  bool is_active = true;
  store.scan(keys.encode_key(first_), keys.get_row_end_key(last_row_),
             [&](std::string_view encoded_key, std::string_view value) {
               const CellKey key = decode_key(encoded_key);
               while (is_active && page_ != nullptr && CellKey{row_, *column_} <= key) {
                 is_active = visit_page(visitor);
               }
               if (is_active && !is_in_visited_page(key)) is_active = visitor(key, value);
               return is_active;
             });
  while (is_active && page_ != nullptr) is_active = visit_page(visitor);
}

void MergedScan::find_next_page() {
  page_ = nullptr;
  while (column_ || !later_rows_.empty()) {
    if (!column_) {
      row_ = later_rows_.front();
      column_ = row_ == first_.row ? first_.column : "";
      for (; !later_rows_.empty() && later_rows_.front() == row_; later_rows_.pop_back()) {
        std::ranges::pop_heap(later_rows_, std::greater());
      }
    }
    page_ = cache_.find_page({name_space_, row_}, *column_);
    if (page_ != nullptr) return;
    column_ = cache_.find_range_end({name_space_, row_}, *column_);
  }
}

bool MergedScan::visit_page(CellKeyVisitor visitor) {
  const bool is_active =
      page_->visit_cells(*column_, [&](std::string_view column, std::string_view value) {
        return visitor({row_, column}, value);
      });
  visited_row_ = row_;
  visited_end_column_ = column_ = cache_.find_range_end({name_space_, row_}, *column_);
  find_next_page();
  return is_active;
}

bool MergedScan::is_in_visited_page(CellKey key) const {
  return key.row == visited_row_ && (!visited_end_column_ || key.column < *visited_end_column_);
}

}  // namespace tetherfs::storage
