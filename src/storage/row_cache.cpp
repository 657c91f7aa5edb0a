#include "storage/row_cache.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace tetherfs::storage {
namespace {

// A page's id, and its share of a table that constant eviction keeps about half full.
constexpr std::size_t kWholeRowOverheadBytes = 56;
// A page's id, its index entry and that of an uncached range, and its share of the row's entry.
constexpr std::size_t kIndexedPageOverheadBytes = 160;

constexpr std::size_t kEmptyRowFreeBytes = 80;  // Enough for most object records.
// A page that must grow also gets room for two more cells of that size, up to this limit.
constexpr std::size_t kMaxGrowthBytes = 192;

// These bound the search for one page to evict.
constexpr std::size_t kMaxSecondChances = 64;
constexpr std::size_t kMaxClockSteps = 4096;

constexpr std::size_t kFlushPrefetchDistance = 8;

std::size_t count_memory_bytes(const RowPage& page) {
  return page.get_capacity() +
         (page.cache_state.is_whole_row ? kWholeRowOverheadBytes : kIndexedPageOverheadBytes);
}

void mark_dirty(RowPage& page, DirtyPages& dirty_pages) {
  if (std::exchange(page.cache_state.is_dirty, true)) return;
  dirty_pages.entries.push_back({page.cache_state.row, page.cache_state.id});
  dirty_pages.byte_count += count_memory_bytes(page);
}

RowPage::Pointer copy_page(const RowPage& page, std::size_t free_bytes) {
  return page.copy_cells(page.get_first_column(), 0, page.get_cell_count(), free_bytes);
}

// Returns the shortest column in (left, right]. A short index key needs no allocation.
std::string_view get_separator(std::string_view left, std::string_view right) {
  return {right.begin(), std::ranges::mismatch(left, right).in2 + 1};
}

auto find_range(auto& page_index, std::string_view column) {
  return std::prev(page_index.upper_bound(column));
}

}  // namespace

RowPage* RowCache::search_page(CachedRowKey row, std::string_view column) {
  RowPage* page = nullptr;
  const RowTable& table = get_table(row);
  if (const auto whole_row = table.find(row); whole_row != table.end()) {
    page = last_whole_row_ = whole_row->second;
  } else if (const auto large_row = large_rows_.find(row); large_row != large_rows_.end()) {
    PageIndex& index = large_row->second;
    page = (column.empty() ? index.begin() : find_range(index, column))->second;
  }
  if (page != nullptr) page->cache_state.is_referenced = true;
  return page;
}

std::optional<std::string> RowCache::find_range_end(CachedRowKey row,
                                                    std::string_view column) const {
  const auto large_row = large_rows_.find(row);
  if (large_row == large_rows_.end()) return std::nullopt;
  const auto next_range = large_row->second.upper_bound(column);
  if (next_range == large_row->second.end()) return std::nullopt;
  return next_range->first;
}

bool RowCache::is_pinned(const RowPage& page) const {
  return page.cache_state.is_dirty || page.cache_state.flush_number > visible_flush_number_;
}

void RowCache::insert_pages(CachedRowKey row, PageRun run) {
  std::size_t byte_count = 0;
  for (const RowPage::Pointer& page : run.pages) byte_count += count_memory_bytes(*page);
  evict_pages(byte_count);
  if (get_table(row).contains(row)) return;

  for (std::size_t index = 0; index < run.pages.size(); ++index) {
    std::optional<std::string_view> end_column = run.end_column;
    if (index + 1 < run.pages.size()) end_column = run.pages[index + 1]->get_first_column();
    insert_page(row, std::move(run.pages[index]), end_column);
  }
}

// Keeps the part of `page` that lies in the uncached range in which it begins.
void RowCache::insert_page(CachedRowKey row, RowPage::Pointer page,
                           std::optional<std::string_view> end_column) {
  const std::string_view first_column = page->get_first_column();
  page->cache_state = {.row = row,
                       .is_whole_row = first_column.empty() && !end_column && !is_large_row(row)};
  if (!page->cache_state.is_whole_row) {
    PageIndex& index = large_rows_[row];
    index.try_emplace("", nullptr);
    const auto range = find_range(index, first_column);
    if (range->second != nullptr) return;
    const auto next_range = std::next(range);
    if (next_range != index.end() && (!end_column || next_range->first <= *end_column)) {
      page->truncate_cells(page->search_column(next_range->first).index);
    } else if (end_column) {
      index.emplace(*end_column, nullptr);
    }
  }
  adopt_page(std::move(page));
}

void RowCache::insert_empty_row(CachedRowKey row) {
  RowPage::Pointer page = RowPage::create_page({}, kEmptyRowFreeBytes);
  page->cache_state = {.row = row, .is_whole_row = true};
  evict_pages(count_memory_bytes(*page));
  adopt_page(std::move(page));
}

RowPage& RowCache::adopt_page(RowPage::Pointer page) {
  if (free_ids_.empty()) {
    free_ids_.push_back(pages_.size());
    pages_.emplace_back();
  }
  page->cache_state.id = free_ids_.back();
  free_ids_.pop_back();
  return replace_page(std::move(page));
}

// Frees the page, if any, that has the id of `page`.
RowPage& RowCache::replace_page(RowPage::Pointer page) {
  RowPage::Pointer& owner = pages_[page->cache_state.id];
  byte_count_ += count_memory_bytes(*page) - (owner ? count_memory_bytes(*owner) : 0);
  owner = std::move(page);
  link_page(*owner);
  return *owner;
}

void RowCache::link_page(RowPage& page) {
  const CachedRowKey row = page.cache_state.row;
  if (page.cache_state.is_whole_row) {
    last_whole_row_ = get_table(row)[row] = &page;
  } else {
    last_whole_row_ = nullptr;
    large_rows_[row][page.get_first_column()] = &page;
  }
}

void RowCache::free_page(RowPage& page) {
  last_whole_row_ = nullptr;
  byte_count_ -= count_memory_bytes(page);
  pages_[free_ids_.emplace_back(page.cache_state.id)].reset();
}

void RowCache::evict_pages(std::size_t byte_count) {
  const std::size_t max_step_count = std::min(2 * pages_.size(), kMaxClockSteps);
  std::size_t step_count = 0;
  std::size_t second_chance_count = 0;
  while (byte_count_ + byte_count > budget_bytes_ && step_count++ < max_step_count) {
    if (++clock_hand_ >= pages_.size()) clock_hand_ = 0;
    RowPage* page = pages_[clock_hand_].get();
    if (page == nullptr || is_pinned(*page)) continue;
    if (page == last_whole_row_) last_whole_row_ = nullptr;  // Its next use must be recorded.
    if (std::exchange(page->cache_state.is_referenced, false) &&
        second_chance_count++ < kMaxSecondChances) {
      continue;
    }
    evict_page(*page);
    step_count = second_chance_count = 0;
  }
}

void RowCache::evict_page(RowPage& page) {
  const CachedRowKey row = page.cache_state.row;
  if (page.cache_state.is_whole_row) {
    get_table(row).erase(row);
    return free_page(page);
  }

  // Joins the page's range with the uncached ranges on both sides.
  PageIndex& index = large_rows_.at(row);
  auto range = index.find(page.get_first_column());
  range->second = nullptr;
  if (const auto next = std::next(range); next != index.end() && next->second == nullptr) {
    range = std::prev(index.erase(next));
  }
  if (range != index.begin() && std::prev(range)->second == nullptr) index.erase(range);
  if (index.size() == 1) large_rows_.erase(row);
  free_page(page);
}

void RowCache::put_cell(RowPage& page, RowPage::SearchResult position, std::string_view column,
                        std::string_view value, DirtyPages& dirty_pages) {
  const bool is_stored =
      position.is_match && page.get_state(position.index) != CellState::kInserted;
  const CellState state = is_stored ? CellState::kUpdated : CellState::kInserted;
  mark_dirty(page, dirty_pages);
  if (page.try_set_cell(position, column, value, state)) return;

  if (std::exchange(position.is_match, false)) page.remove_cell(position.index);
  const std::size_t old_capacity = page.get_capacity();
  const std::size_t cell_bytes = RowPage::count_cell_bytes(column, value);
  const std::size_t growth_bytes =
      page.get_cell_count() == 0 ? kEmptyRowFreeBytes : std::min(2 * cell_bytes, kMaxGrowthBytes);
  RowPage::Pointer copy = copy_page(page, cell_bytes + growth_bytes);
  check(copy->try_set_cell(position, column, value, state), "a cell fits in the page made for it");
  dirty_pages.byte_count += copy->get_capacity() - std::min(copy->get_capacity(), old_capacity);
  split_page(replace_page(std::move(copy)), dirty_pages);
}

// Does nothing unless `page`, which is dirty, is too large.
void RowCache::split_page(RowPage& page, DirtyPages& dirty_pages) {
  const std::size_t cell_count = page.get_cell_count();
  if (page.get_capacity() <= kMaxPageBytes || cell_count < 2) return;

  const std::size_t middle = cell_count / 2;
  if (std::exchange(page.cache_state.is_whole_row, false)) {
    get_table(page.cache_state.row).erase(page.cache_state.row);
    byte_count_ += kIndexedPageOverheadBytes - kWholeRowOverheadBytes;
  }
  RowPage::Pointer upper_half = page.copy_cells(
      get_separator(page.get_column(middle - 1), page.get_column(middle)), middle, cell_count, 0);
  upper_half->cache_state.is_dirty = false;
  replace_page(page.copy_cells(page.get_first_column(), 0, middle, 0));
  mark_dirty(adopt_page(std::move(upper_half)), dirty_pages);
}

void RowCache::erase_cell(RowPage& page, RowPage::SearchResult position, DirtyPages& dirty_pages) {
  mark_dirty(page, dirty_pages);
  if (page.get_state(position.index) == CellState::kInserted) {
    page.remove_cell(position.index);
  } else {
    page.set_state(position.index, CellState::kErased);
  }
}

// Otherwise a row that is used as a queue would keep a growing number of empty pages.
void RowCache::merge_if_empty(RowPage& page) {
  if (page.get_cell_count() > 0 || page.get_first_column().empty() || is_pinned(page)) return;
  PageIndex& index = large_rows_.at(page.cache_state.row);
  const auto range = index.find(page.get_first_column());
  if (std::prev(range)->second == nullptr) return evict_page(page);
  index.erase(range);
  free_page(page);
}

RowPage* RowCache::find_listed_page(const DirtyPages::Entry& entry) const {
  RowPage* page = pages_[entry.page_id].get();
  return page != nullptr && page->cache_state.row == entry.row ? page : nullptr;
}

void RowCache::discard_changes(const DirtyPages& dirty_pages) {
  for (const DirtyPages::Entry& entry : dirty_pages.entries) {
    pages_[entry.page_id]->cache_state.is_dirty = false;
  }
}

ChangeBuffer RowCache::start_flush(const DirtyPages& dirty_pages) {
  ++started_flush_number_;
  ChangeBuffer changes;
  const std::vector<DirtyPages::Entry>& entries = dirty_pages.entries;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + kFlushPrefetchDistance < entries.size()) {
      const RowPage* later_page = pages_[entries[index + kFlushPrefetchDistance].page_id].get();
      __builtin_prefetch(later_page);
      __builtin_prefetch(later_page + 2);
    }
    flush_page(*pages_[entries[index].page_id], changes);
  }
  return changes;
}

void RowCache::flush_page(RowPage& page, ChangeBuffer& changes) {
  page.cache_state.is_dirty = false;
  page.cache_state.flush_number = started_flush_number_;
  changes.begin_page(page.cache_state.row.get_row());
  for (std::size_t index = 0; index < page.get_cell_count();) {
    const CellState state = page.get_state(index);
    if (state == CellState::kErased) {
      changes.add_change(page.get_column(index), std::nullopt);
      page.remove_cell(index);
      continue;
    }
    if (state != CellState::kClean) {
      changes.add_change(page.get_column(index), page.get_value(index));
      page.set_state(index, CellState::kClean);
    }
    ++index;
  }

  // The row of a deleted object is unlikely to be used again.
  if (page.get_cell_count() == 0) page.cache_state.is_referenced = false;
  const std::size_t used_bytes = sizeof page + page.count_bytes(0, page.get_cell_count());
  if (page.get_capacity() > 2 * used_bytes + kMaxGrowthBytes) replace_page(copy_page(page, 0));
}

void RowCache::finish_flush(FlushNumber number, const DirtyPages& dirty_pages) {
  visible_flush_number_ = std::max(visible_flush_number_, number);
  for (const DirtyPages::Entry& entry : dirty_pages.entries) {
    if (!is_large_row(entry.row)) continue;
    if (RowPage* page = find_listed_page(entry)) merge_if_empty(*page);
  }
}

}  // namespace tetherfs::storage
