#include "storage/row_cache.h"

#include <limits>

#include "base/ids.h"
#include "base/limits.h"

namespace tetherfs::storage {
namespace {

// The Row, its slot in the queue, the header of its first tree node, and its share of a table that
// constant eviction keeps less than half full.
constexpr std::size_t kRowBytes = sizeof(RowCache::Row) + 128;
// Tree nodes are about three quarters full.
constexpr std::size_t kCellSlotBytes = sizeof(RowCache::Cells::value_type) * 4 / 3;

// These bound the work of one eviction step. A larger row loses a few cells at a time.
constexpr std::size_t kMaxEvictedRowBytes = 64 * kKibibyte;
constexpr int kShrinkCellCount = 16;
constexpr int kMaxSecondChances = 64;

absl::string_view to_lookup_key(std::string_view column) { return {column.data(), column.size()}; }

std::size_t count_heap_bytes(const std::string& text) {
  constexpr std::size_t kInlineCapacity = 15;
  constexpr std::size_t kAllocationOverhead = 16;
  return text.capacity() > kInlineCapacity ? text.capacity() + kAllocationOverhead : 0;
}

std::size_t count_bytes(const RowCache::Cells::value_type& cell) {
  return kCellSlotBytes + count_heap_bytes(cell.first) +
         (cell.second ? count_heap_bytes(*cell.second) : 0);
}

}  // namespace

const std::optional<std::string>* RowCache::Row::find_cell(std::string_view column) const {
  const auto cell = cells_.find(to_lookup_key(column));
  return cell == cells_.end() ? nullptr : &cell->second;
}

RowCache::Cells::const_iterator RowCache::Row::find_first_cell(std::string_view column) const {
  return cells_.lower_bound(to_lookup_key(column));
}

RowCache::Row& RowCache::acquire_row(Namespace name_space, RowKey key) {
  while (byte_count_ > budget_bytes_) evict_next_row();

  const Row::Key row_key{std::uint64_t{to_underlying(name_space)} << 8 | key.table, key.id};
  if (last_row_ != nullptr && last_row_->key_ == row_key) return *last_row_;

  std::unique_ptr<Row>& row = get_table(row_key)[row_key];
  if (row) {
    row->is_referenced_ = true;
  } else {
    row = std::make_unique<Row>();
    row->key_ = row_key;
    resize_row(*row, kRowBytes);
    eviction_queue_.push_back(row.get());
  }
  last_row_ = row.get();
  return *row;
}

void RowCache::set_cell(Row& row, std::string_view column, std::optional<std::string> value) {
  const absl::string_view lookup_key = to_lookup_key(column);
  if (!value && row.is_complete_) {
    if (const auto cell = row.cells_.find(lookup_key); cell != row.cells_.end()) {
      erase_cell(row, cell);
    }
    // The row of a deleted object is unlikely to be used again.
    if (row.cells_.empty()) row.is_referenced_ = false;
    return;
  }
  const auto [cell, is_new] = row.cells_.try_emplace(lookup_key);
  const std::size_t old_bytes = is_new ? 0 : count_bytes(*cell);
  cell->second.swap(value);
  resize_row(row, row.byte_count_ - old_bytes + count_bytes(*cell));
}

void RowCache::mark_complete(Row& row) {
  if (std::exchange(row.is_complete_, true)) return;
  for (auto cell = row.cells_.begin(); cell != row.cells_.end();) {
    cell = cell->second ? std::next(cell) : erase_cell(row, cell);
  }
}

void RowCache::evict_next_row() {
  // A huge row in constant use would otherwise displace all others.
  if (last_row_ != nullptr && last_row_->byte_count_ > budget_bytes_ / 2 &&
      !last_row_->cells_.empty()) {
    shrink_row(*last_row_);
    return;
  }

  for (int count = 0; count < kMaxSecondChances; ++count) {
    if (!std::exchange(eviction_queue_.front()->is_referenced_, false)) break;
    eviction_queue_.push_back(eviction_queue_.front());
    eviction_queue_.pop_front();
  }

  Row& row = *eviction_queue_.front();
  if (row.byte_count_ > kMaxEvictedRowBytes) {
    shrink_row(row);
    return;
  }
  eviction_queue_.pop_front();
  if (last_row_ == &row) last_row_ = nullptr;
  resize_row(row, 0);
  const Row::Key key = row.key_;
  get_table(key).erase(key);
}

// The cursor sweeps all columns in turn, so that no range of a row is always uncached.
void RowCache::shrink_row(Row& row) {
  row.is_complete_ = false;
  row.exceeded_limit_ = std::numeric_limits<std::uint32_t>::max();
  auto cell = row.cells_.lower_bound(shrink_cursor_);
  for (int count = 0; count < kShrinkCellCount && cell != row.cells_.end(); ++count) {
    cell = erase_cell(row, cell);
  }
  shrink_cursor_ = cell == row.cells_.end() ? "" : cell->first;
}

RowCache::Cells::iterator RowCache::erase_cell(Row& row, Cells::iterator cell) {
  resize_row(row, row.byte_count_ - count_bytes(*cell));
  return row.cells_.erase(cell);
}

void RowCache::resize_row(Row& row, std::size_t byte_count) {
  byte_count_ += byte_count - std::exchange(row.byte_count_, byte_count);
}

}  // namespace tetherfs::storage
