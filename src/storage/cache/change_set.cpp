#include "storage/cache/change_set.h"

#include <algorithm>
#include <string>
#include <utility>

namespace tetherfs::storage {
namespace {

constexpr std::size_t kPrefetchDistance = 8;
constexpr std::size_t kPrefetchBytes = 256;

// `key` is a buffer that begins with the group and the generation.
void write_page(const ChangeSet::Entry& entry, std::string& key, BatchWriter batch) {
  const RowPage& page = *entry.page;
  for (std::size_t index = 0; index < page.get_cell_count(); ++index) {
    const CellState state = page.get_state(index);
    if (state == CellState::kClean) continue;
    replace_cell_key(key, {entry.row, page.get_column(index)});
    batch(state == CellState::kErased ? Mutation::Type::kErase : Mutation::Type::kPut, key,
          page.get_value(index));
  }
}

}  // namespace

void ChangeSet::add_page(RowPage& page) {
  page.cache_state.change_set_number = number_;
  page.cache_state.change_set_index = entries_.size();
  entries_.push_back({page.cache_state.row.get_row(), &page});
  byte_count_ += page.get_capacity();
}

void ChangeSet::remove_page(const RowPage& page) {
  const std::uint32_t index = page.cache_state.change_set_index;
  entries_[index] = entries_.back();
  entries_[index].page->cache_state.change_set_index = index;
  entries_.pop_back();
  byte_count_ -= page.get_capacity();
}

void ChangeSet::replace_page(RowPage& copy) {
  const RowPage* page = std::exchange(entries_[copy.cache_state.change_set_index].page, &copy);
  byte_count_ += copy.get_capacity() - page->get_capacity();
}

std::vector<PageId> ChangeSet::write_changes(KeySpace keys, BatchWriter batch) const {
  std::vector<Entry> entries(entries_.begin(), entries_.end());
  std::ranges::sort(entries, [](const Entry& left, const Entry& right) {
    if (left.row != right.row) return left.row < right.row;
    return left.page->get_first_column() < right.page->get_first_column();
  });

  std::vector<PageId> empty_pages;
  std::string key = keys.get_first_key();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (index + kPrefetchDistance < entries.size()) {
      entries[index + kPrefetchDistance].page->prefetch_bytes(kPrefetchBytes);
    }
    write_page(entries[index], key, batch);
    if (entries[index].page->is_empty()) empty_pages.push_back(entries[index].page->cache_state.id);
  }
  return empty_pages;
}

}  // namespace tetherfs::storage
