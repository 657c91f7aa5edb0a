#include "storage/cache/page_index.h"

namespace tetherfs::storage {

PageIndex::PageIndex(CachedRowKey row) : row_(row) { set_range({}, nullptr); }

RowPage* PageIndex::search_page(const Probe& probe) {
  auto range = ranges_.upper_bound(probe);
  last_end_prefix_ = range == ranges_.end() ? UINT64_MAX : range->first.prefix;
  last_first_prefix_ = (--range)->first.prefix;
  return last_page_ = range->second;
}

std::optional<std::string_view> PageIndex::find_range_end(std::string_view column) const {
  const auto next_range = ranges_.upper_bound(Probe(column));
  if (next_range == ranges_.end()) return std::nullopt;
  return next_range->first.get_column();
}

std::optional<std::string> PageIndex::find_next_column(std::string_view column) {
  constexpr int kMinGapPageCount = 8;
  const auto first_range = ranges_.upper_bound(Probe(column));
  std::optional<std::string_view> next_column;
  int page_count = 0;
  for (auto range = first_range; range != ranges_.end(); ++range, ++page_count) {
    std::string_view first_column = range->first.get_column();
    if (is_in_gap(first_column)) {
      if (!gap_end_) break;
      first_column = *gap_end_;
      range = std::prev(ranges_.upper_bound(Probe(first_column)));
    }
    if (range->second == nullptr || !range->second->is_empty()) {
      next_column = first_column;
      break;
    }
  }
  std::optional<std::string> result(next_column);
  if (page_count >= kMinGapPageCount) {
    gap_begin_ = first_range->first.get_column();
    gap_end_ = result;
  }
  return result;
}

void PageIndex::set_range(std::string_view first_column, RowPage* page) {
  last_end_prefix_ = 0;
  if (first_column.empty()) first_page_ = page;
  const Probe probe(first_column);
  if (const auto range = ranges_.find(probe); range != ranges_.end()) {
    range->second = page;
  } else {
    ranges_.emplace(Boundary{probe.prefix, std::make_shared<std::string>(first_column)}, page);
  }
}

void PageIndex::remove_page(const RowPage& page) {
  last_end_prefix_ = 0;
  if (first_page_ == &page) first_page_ = nullptr;
  auto range = ranges_.find(Probe(page.get_first_column()));
  range->second = nullptr;
  if (const auto next = std::next(range); next != ranges_.end() && next->second == nullptr) {
    range = std::prev(ranges_.erase(next));
  }
  if (range != ranges_.begin() && std::prev(range)->second == nullptr) ranges_.erase(range);
}

bool PageIndex::merge_into_previous(const RowPage& page) {
  last_end_prefix_ = 0;
  const auto range = ranges_.find(Probe(page.get_first_column()));
  if (range == ranges_.begin() || std::prev(range)->second == nullptr) return false;
  ranges_.erase(range);
  return true;
}

}  // namespace tetherfs::storage
