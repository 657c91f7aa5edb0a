#include "storage/cache/row_table.h"

#include <utility>

namespace tetherfs::storage {

RowTable::Row RowTable::Slot::get_row() const {
  if (page_bytes == 0) return {.index = static_cast<PageIndex*>(target)};
  return {.page = static_cast<RowPage*>(target)};
}

bool RowTable::Slot::has_key(CachedRowKey row) const {
  if (page_bytes == 0) return get_row().index->get_row() == row;
  get_row().page->prefetch_bytes(page_bytes);
  return get_row().page->cache_state.row == row;
}

std::size_t RowTable::Segment::find_slot(std::uint32_t hash,
                                         std::optional<CachedRowKey> row) const {
  const std::size_t mask = slots.size() - 1;
  for (std::size_t index = hash & mask;; index = (index + 1) & mask) {
    const Slot& slot = slots[index];
    if (slot.target == nullptr || (slot.hash == hash && (!row || slot.has_key(*row)))) return index;
  }
}

void RowTable::Segment::double_slots() {
  const std::size_t mask = 2 * slots.size() - 1;
  for (const Slot& slot : std::exchange(slots, std::vector<Slot>(mask + 1))) {
    if (slot.target == nullptr) continue;
    std::size_t index = slot.hash & mask;
    while (slots[index].target != nullptr) index = (index + 1) & mask;
    slots[index] = slot;
  }
}

RowTable::~RowTable() {
  for (const Segment& segment : segments_) {
    for (const Slot& slot : segment.slots) delete slot.get_row().index;
  }
}

RowTable::Row RowTable::find_row(CachedRowKey row) const {
  const std::uint64_t hash = compute_hash(row);
  const Segment& segment = segments_[get_segment_index(hash)];
  return segment.slots[segment.find_slot(hash, row)].get_row();
}

void RowTable::prefetch_rows(CacheNamespace name_space, std::span<const RowKey> rows) const {
  for (const RowKey row : rows) {
    const std::uint64_t hash = compute_hash({name_space, row});
    const std::vector<Slot>& slots = segments_[get_segment_index(hash)].slots;
    __builtin_prefetch(&slots[hash & (slots.size() - 1)]);
    __builtin_prefetch(&slots[(hash + 2) & (slots.size() - 1)]);
  }
  for (const RowKey row : rows) {
    const std::uint64_t hash = compute_hash({name_space, row});
    const Segment& segment = segments_[get_segment_index(hash)];
    const Slot& slot = segment.slots[segment.find_slot(hash, std::nullopt)];
    __builtin_prefetch(slot.target);
    if (slot.page_bytes != 0) slot.get_row().page->prefetch_bytes(slot.page_bytes);
  }
}

void RowTable::set_page(RowPage& page) {
  set_slot(page.cache_state.row, page.get_capacity(), &page);
}

PageIndex& RowTable::create_index(CachedRowKey row) {
  auto* index = new PageIndex(row);
  set_slot(row, 0, index);
  return *index;
}

void RowTable::set_slot(CachedRowKey row, std::size_t page_bytes, void* target) {
  const std::uint64_t hash = compute_hash(row);
  const std::size_t segment_index = get_segment_index(hash);
  Segment& segment = segments_[segment_index];
  Slot& slot = segment.slots[segment.find_slot(hash, row)];
  if (slot.target == nullptr) ++segment.row_count;
  slot = {static_cast<std::uint32_t>(hash), static_cast<std::uint32_t>(page_bytes), target};
  // Segments fill evenly. Limits from 1/2 to 3/4 keep them from growing at the same time.
  const std::size_t max_row_count =
      segment.slots.size() * (2 * segments_.size() + segment_index) / (4 * segments_.size());
  if (segment.row_count > max_row_count) segment.double_slots();
}

// Moves later slots of the probe sequence back, so that no deletion marker is needed.
void RowTable::erase_row(CachedRowKey row) {
  const std::uint64_t hash = compute_hash(row);
  Segment& segment = segments_[get_segment_index(hash)];
  std::vector<Slot>& slots = segment.slots;
  const std::size_t mask = slots.size() - 1;
  std::size_t free_index = segment.find_slot(hash, row);
  delete slots[free_index].get_row().index;
  for (std::size_t index = (free_index + 1) & mask; slots[index].target != nullptr;
       index = (index + 1) & mask) {
    if (((index - slots[index].hash) & mask) < ((index - free_index) & mask)) continue;
    slots[std::exchange(free_index, index)] = slots[index];
  }
  slots[free_index] = {};
  --segment.row_count;
}

}  // namespace tetherfs::storage
