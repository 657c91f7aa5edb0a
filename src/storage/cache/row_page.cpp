#include "storage/cache/row_page.h"

#include <algorithm>
#include <bit>
#include <new>

#include "base/check.h"

namespace tetherfs::storage {
namespace {

constexpr std::size_t kScanPrefetchDistance = 6;

// jemalloc has four size classes between two powers of 2, so the rounding costs no memory.
std::size_t round_to_size_class(std::size_t byte_count) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(byte_count) / 4, 16);
  return (byte_count + step - 1) & ~(step - 1);
}

}  // namespace

RowPage::RowPage(std::string_view first_column, std::size_t capacity)
    : first_column_size_(first_column.size()),
      capacity_(capacity),
      data_offset_(capacity - first_column.size()) {
  std::ranges::copy(first_column, get_bytes() + data_offset_);
}

RowPage::Pointer RowPage::create_page(std::string_view first_column, std::size_t free_bytes) {
  const std::size_t capacity =
      round_to_size_class(sizeof(RowPage) + first_column.size() + free_bytes);
  check(first_column.size() >> kColumnSizeBits == 0, "a column is shorter than 1 KiB");
  check(capacity >> kOffsetBits == 0, "a page is smaller than 64 MiB");
  return Pointer(new (::operator new(capacity)) RowPage(first_column, capacity));
}

RowPage::Pointer RowPage::copy_cells(std::string_view first_column, std::size_t begin_index,
                                     std::size_t end_index, std::size_t free_bytes) const {
  Pointer copy = create_page(first_column, count_bytes(begin_index, end_index) + free_bytes);
  copy->cache_state = cache_state;
  for (std::size_t index = begin_index; index < end_index; ++index) {
    Slot slot = get_slots()[index];
    const std::size_t byte_count = slot.column_size + slot.value_size;
    copy->data_offset_ -= byte_count;
    std::copy_n(get_bytes() + slot.offset, byte_count, copy->get_bytes() + copy->data_offset_);
    slot.offset = copy->data_offset_;
    copy->get_slots()[copy->cell_count_++] = slot;
  }
  return copy;
}

std::size_t RowPage::count_bytes(std::size_t begin_index, std::size_t end_index) const {
  std::size_t byte_count = 0;
  for (std::size_t index = begin_index; index < end_index; ++index) {
    byte_count += count_cell_bytes(get_column(index), get_value(index));
  }
  return byte_count;
}

RowPage::SearchResult RowPage::search_column(std::string_view column) const {
  // The empty column is the most used one, and its slot shares a cache line with the header.
  if (column.empty()) return {0, cell_count_ > 0 && get_slots()[0].column_size == 0};

  const std::uint64_t prefix = get_column_prefix(column);
  std::size_t begin_index = 0;
  for (std::size_t end_index = cell_count_; begin_index < end_index;) {
    const std::size_t index = (begin_index + end_index) / 2;
    std::strong_ordering order = get_slots()[index].column_prefix <=> prefix;
    if (order == 0) order = get_column(index) <=> column;
    if (order == 0) return {index, true};
    if (order < 0) {
      begin_index = index + 1;
    } else {
      end_index = index;
    }
  }
  return {begin_index, false};
}

bool RowPage::is_empty() const {
  return std::all_of(get_slots(), get_slots() + cell_count_,
                     [](const Slot& slot) { return slot.state == CellState::kErased; });
}

bool RowPage::visit_cells(std::string_view first_column, RowStore::CellVisitor visitor) const {
  for (std::size_t index = search_column(first_column).index; index < cell_count_; ++index) {
    if (index + kScanPrefetchDistance < cell_count_) {
      __builtin_prefetch(get_value(index + kScanPrefetchDistance).data());
    }
    if (get_state(index) == CellState::kErased) continue;
    if (!visitor(get_column(index), get_value(index))) return false;
  }
  return true;
}

bool RowPage::try_set_cell(SearchResult position, std::string_view column, std::string_view value,
                           CellState state) {
  Slot* const slot = get_slots() + position.index;
  if (!position.is_match || value.size() > slot->value_size) {
    check(column.size() >> kColumnSizeBits == 0, "a column is shorter than 1 KiB");
    const std::size_t slot_count = cell_count_ + (position.is_match ? 0 : 1);
    const std::size_t byte_count = column.size() + value.size();
    if (sizeof(RowPage) + slot_count * sizeof(Slot) + byte_count > data_offset_) return false;

    if (!position.is_match) {
      std::copy_backward(slot, get_slots() + cell_count_, get_slots() + slot_count);
    }
    cell_count_ = slot_count;
    data_offset_ -= byte_count;
    slot->column_prefix = get_column_prefix(column);
    slot->offset = data_offset_;
    slot->column_size = column.size();
    std::ranges::copy(column, get_bytes() + slot->offset);
  }
  slot->value_size = value.size();
  slot->state = state;
  std::ranges::copy(value, get_bytes() + slot->offset + column.size());
  return true;
}

void RowPage::append_cell(std::string_view column, std::string_view value, CellState state) {
  check(try_set_cell({.index = cell_count_}, column, value, state), "an appended cell fits");
}

void RowPage::erase_cell(std::size_t index) {
  if (get_state(index) == CellState::kInserted) return remove_cell(index);
  get_slots()[index].state = CellState::kErased;
  get_slots()[index].value_size = 0;
}

void RowPage::mark_cells_clean() {
  Slot* const end = std::remove_if(get_slots(), get_slots() + cell_count_, [](const Slot& slot) {
    return slot.state == CellState::kErased;
  });
  cell_count_ = end - get_slots();
  std::for_each(get_slots(), end, [](Slot& slot) { slot.state = CellState::kClean; });
}

// The bytes of a cell become free only if they adjoin the free space. A copy reclaims the others.
void RowPage::remove_cell(std::size_t index) {
  Slot* const slot = get_slots() + index;
  if (slot->offset == data_offset_) data_offset_ += slot->column_size + slot->value_size;
  std::copy(slot + 1, get_slots() + cell_count_--, slot);
}

}  // namespace tetherfs::storage
