#include "storage/cache/row_cache.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tetherfs::storage {
namespace {

// A page's id, and its share of a table that is about half full.
constexpr std::size_t kWholeRowOverheadBytes = 48;
// A page's id, its index entry and that of an uncached range, and its share of the row's entry.
constexpr std::size_t kIndexedPageOverheadBytes = 160;

constexpr std::size_t kEmptyRowFreeBytes = 80;  // Enough for most object records.
// A page that must grow also gets space for two more cells of that size, up to this limit.
constexpr std::size_t kMaxGrowthBytes = 192;
// The space for a page that filled up with dead bytes, which suggests that it changes often.
constexpr std::size_t kBusyPageFreeBytes = 384;
// The header and the slots of a typical page of a large row.
constexpr std::size_t kIndexedPagePrefetchBytes = 512;
// A whole row may have one cell of up to this size beside kMaxPageBytes of others. A small file
// then needs no PageIndex. A load from the store still puts that cell in a page of its own.
constexpr std::size_t kMaxAttachedCellBytes = 4608;

// These bound the search for one page to evict.
constexpr std::size_t kMaxSecondChances = 64;
constexpr std::size_t kMaxClockSteps = 4096;
constexpr std::size_t kClockPrefetchDistance = 16;

std::size_t count_memory_bytes(const RowPage& page) {
  return page.get_capacity() +
         (page.cache_state.is_whole_row ? kWholeRowOverheadBytes : kIndexedPageOverheadBytes);
}

RowPage::Pointer copy_page(const RowPage& page, std::size_t free_bytes) {
  return page.copy_cells(page.get_first_column(), 0, page.get_cell_count(), free_bytes);
}

// Returns the space that `page` should have after a cell of `cell_bytes` is added to `used_bytes`.
std::size_t choose_free_bytes(const RowPage& page, std::size_t used_bytes, std::size_t cell_bytes) {
  if (page.get_cell_count() == 0) return kEmptyRowFreeBytes;
  if (sizeof page + used_bytes + cell_bytes <= page.get_capacity()) {
    return std::min(used_bytes + cell_bytes, kBusyPageFreeBytes);
  }
  return std::min(2 * cell_bytes, kMaxGrowthBytes);
}

// Returns the bytes that count towards kMaxPageBytes, of the `used_bytes` of `page`.
std::size_t count_limited_bytes(const RowPage& page, std::size_t used_bytes) {
  if (!page.cache_state.is_whole_row || used_bytes <= kMaxPageBytes) return used_bytes;
  for (std::size_t index = 0; index < page.get_cell_count(); ++index) {
    const std::size_t cell_bytes = page.count_bytes(index, index + 1);
    if (cell_bytes > kMaxPageBytes && cell_bytes <= kMaxAttachedCellBytes)
      return used_bytes - cell_bytes;
  }
  return used_bytes;
}

// Returns the shortest column in (left, right].
std::string_view get_separator(std::string_view left, std::string_view right) {
  return {right.begin(), std::ranges::mismatch(left, right).in2 + 1};
}

}  // namespace

// The write executor may still be reading frozen pages.
RowCache::~RowCache() {
  for (const auto& [number, changes] : change_sets_) {
    for (const ChangeSet::Entry& entry : changes->get_entries()) {
      RowPage::Pointer& owner = pages_[entry.page->cache_state.id];
      if (owner.get() == entry.page) changes->retain_page(std::move(owner));
    }
  }
}

RowTable::Row RowCache::find_row(CachedRowKey row) {
  if (last_key_ != row) {
    last_key_ = row;
    last_row_ = rows_.find_row(row);
  }
  return last_row_;
}

RowPage* RowCache::find_page(CachedRowKey row, std::string_view column) {
  auto [page, index] = find_row(row);
  if (index != nullptr) page = index->find_page(column);
  if (page == nullptr) return nullptr;
  if (index != nullptr && !column.empty()) page->prefetch_bytes(kIndexedPagePrefetchBytes);
  page->cache_state.is_referenced = true;
  return page;
}

std::optional<std::string> RowCache::find_range_end(CachedRowKey row, std::string_view column) {
  const PageIndex* index = find_row(row).index;
  if (index == nullptr) return std::nullopt;
  return std::optional<std::string>(index->find_range_end(column));
}

std::optional<std::string> RowCache::find_next_column(CachedRowKey row, std::string_view column) {
  PageIndex* index = find_row(row).index;
  return index == nullptr ? std::nullopt : index->find_next_column(column);
}

void RowCache::insert_pages(CachedRowKey row, PageRun run) {
  std::size_t byte_count = 0;
  for (const RowPage::Pointer& page : run.pages) byte_count += count_memory_bytes(*page);
  evict_pages(byte_count);
  if (find_row(row).page != nullptr) return;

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
    PageIndex& index = find_or_create_index(row);
    if (index.find_page(first_column) != nullptr) return;
    const std::optional<std::string_view> range_end = index.find_range_end(first_column);
    if (range_end && (!end_column || *range_end <= *end_column)) {
      page->truncate_cells(page->search_column(*range_end).index);
    } else if (end_column) {
      index.set_range(*end_column, nullptr);
    }
  }
  adopt_page(std::move(page));
}

PageIndex& RowCache::find_or_create_index(CachedRowKey row) {
  if (PageIndex* index = find_row(row).index) return *index;
  last_key_.reset();
  return rows_.create_index(row);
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
  RowPage& adopted_page = *page;
  page->cache_state.id = free_ids_.back();
  free_ids_.pop_back();
  replace_page(std::move(page));
  return adopted_page;
}

// Returns the page, if any, that had the id of `page`.
RowPage::Pointer RowCache::replace_page(RowPage::Pointer page) {
  if (page->cache_state.is_whole_row) {
    rows_.set_page(*page);
    last_key_ = page->cache_state.row;
    last_row_ = {.page = page.get()};
  } else {
    find_or_create_index(page->cache_state.row).set_range(page->get_first_column(), page.get());
  }
  RowPage::Pointer& owner = pages_[page->cache_state.id];
  byte_count_ += count_memory_bytes(*page) - (owner ? count_memory_bytes(*owner) : 0);
  return std::exchange(owner, std::move(page));
}

void RowCache::free_page(RowPage& page) {
  last_key_.reset();
  byte_count_ -= count_memory_bytes(page);
  pages_[free_ids_.emplace_back(page.cache_state.id)].reset();
}

void RowCache::evict_pages(std::size_t byte_count) {
  std::size_t step_count = 0;
  std::size_t second_chance_count = 0;
  while (byte_count_ + byte_count > budget_bytes_ &&
         step_count++ < std::min(2 * pages_.size(), kMaxClockSteps)) {
    if (++clock_hand_ >= pages_.size()) clock_hand_ = 0;
    __builtin_prefetch(pages_[(clock_hand_ + kClockPrefetchDistance) % pages_.size()].get());
    RowPage* page = pages_[clock_hand_].get();
    if (page == nullptr || is_pinned(*page)) continue;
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
  PageIndex* index = page.cache_state.is_whole_row ? nullptr : find_row(row).index;
  if (index != nullptr) index->remove_page(page);
  if (index == nullptr || !index->has_pages()) rows_.erase_row(row);
  free_page(page);
}

std::shared_ptr<ChangeSet> RowCache::begin_change_set() {
  const std::uint64_t number = ++last_change_set_number_;
  return change_sets_[number] = std::make_shared<ChangeSet>(number);
}

ChangeSet RowCache::end_change_set(ChangeSet& changes) {
  change_sets_.erase(changes.get_number());
  return std::exchange(changes, ChangeSet(changes.get_number()));
}

RowPage& RowCache::make_writable(RowPage& page, ChangeSet& changes) {
  if (changes.contains(page)) return page;
  RowPage* writable_page = &page;
  if (const auto frozen_set = change_sets_.find(page.cache_state.change_set_number);
      frozen_set != change_sets_.end()) {
    RowPage::Pointer copy = copy_page(page, 0);
    writable_page = copy.get();
    frozen_set->second->retain_page(replace_page(std::move(copy)));
  }
  writable_page->mark_cells_clean();
  changes.add_page(*writable_page);
  return *writable_page;
}

void RowCache::put_cell(RowPage& page, RowPage::SearchResult position, std::string_view column,
                        std::string_view value, ChangeSet& changes) {
  if (!page.cache_state.is_whole_row)
    find_row(page.cache_state.row).index->record_insertion(column);
  const bool is_stored =
      position.is_match && page.get_state(position.index) != CellState::kInserted;
  const CellState state = is_stored ? CellState::kUpdated : CellState::kInserted;
  if (page.try_set_cell(position, column, value, state)) return;
  if (std::exchange(position.is_match, false)) {
    page.remove_cell(position.index);
    if (page.try_set_cell(position, column, value, state)) return;
  }

  const std::size_t used_bytes = page.count_bytes(0, page.get_cell_count());
  const std::size_t cell_bytes = RowPage::count_cell_bytes(column, value);
  const bool is_attachable = page.cache_state.is_whole_row && used_bytes <= kMaxPageBytes &&
                             cell_bytes <= kMaxAttachedCellBytes;
  if (cell_bytes > kMaxPageBytes && !is_attachable && position.index > 0) {
    RowPage::Pointer cell_page = RowPage::create_page(
        get_separator(page.get_column(position.index - 1), column), cell_bytes);
    cell_page->append_cell(column, value, state);
    return insert_cell_page(page, position.index, std::move(cell_page), changes);
  }
  // A row that is used as a queue grows only at its end.
  const bool is_append = !page.cache_state.is_whole_row &&
                         position.index == page.get_cell_count() &&
                         !find_range_end(page.cache_state.row, column);
  const std::size_t free_bytes =
      is_append ? kMaxPageBytes - std::min(used_bytes + cell_bytes, kMaxPageBytes)
                : choose_free_bytes(page, used_bytes, cell_bytes);
  RowPage::Pointer copy = copy_page(page, cell_bytes + free_bytes);
  check(copy->try_set_cell(position, column, value, state), "a cell fits in the page made for it");
  RowPage& larger_page = *copy;
  changes.replace_page(larger_page);
  replace_page(std::move(copy));
  if (count_limited_bytes(larger_page, used_bytes + cell_bytes) > kMaxPageBytes &&
      larger_page.get_cell_count() > 1) {
    split_page(larger_page, changes);
  }
}

void RowCache::index_page(RowPage& page) {
  if (!std::exchange(page.cache_state.is_whole_row, false)) return;
  byte_count_ += kIndexedPageOverheadBytes - kWholeRowOverheadBytes;
  find_or_create_index(page.cache_state.row).set_range({}, &page);
}

// The cells before `index` stay in place, so the next large cell does not copy this one.
void RowCache::insert_cell_page(RowPage& page, std::size_t index, RowPage::Pointer cell_page,
                                ChangeSet& changes) {
  index_page(page);
  cell_page->cache_state = page.cache_state;
  if (index < page.get_cell_count()) {
    changes.add_page(
        adopt_page(page.copy_cells(get_separator(cell_page->get_column(0), page.get_column(index)),
                                   index, page.get_cell_count(), 0)));
    page.truncate_cells(index);
  }
  changes.add_page(adopt_page(std::move(cell_page)));
}

void RowCache::split_page(RowPage& page, ChangeSet& changes) {
  index_page(page);
  const std::size_t middle = page.get_cell_count() / 2;
  RowPage::Pointer lower_half = page.copy_cells(page.get_first_column(), 0, middle, 0);
  RowPage::Pointer upper_half =
      page.copy_cells(get_separator(page.get_column(middle - 1), page.get_column(middle)), middle,
                      page.get_cell_count(), 0);
  changes.replace_page(*lower_half);
  replace_page(std::move(lower_half));
  changes.add_page(adopt_page(std::move(upper_half)));
}

void RowCache::drop_unchanged_page(RowPage& page, ChangeSet& changes) {
  changes.remove_page(page);
  evict_page(page);
}

// Otherwise a row that is used as a queue would keep a growing number of empty pages.
void RowCache::drop_empty_pages(std::span<const PageId> ids) {
  for (const PageId id : ids) __builtin_prefetch(pages_[id].get());
  for (const PageId id : ids) {
    RowPage* page = pages_[id].get();
    if (page == nullptr || is_pinned(*page) || !page->is_empty()) continue;
    if (page->get_first_column().empty()) {
      if (page->cache_state.is_released) evict_page(*page);
    } else if (find_row(page->cache_state.row).index->merge_into_previous(*page)) {
      free_page(*page);
    } else {
      evict_page(*page);
    }
  }
}

void RowCache::finish_flush(FlushNumber number) {
  visible_flush_number_ = std::max(visible_flush_number_, number);
}

}  // namespace tetherfs::storage
