#include "runtime/timer_queue.h"

#include <utility>

namespace tetherfs::runtime {
namespace {

constexpr unsigned kSlotIndexBits = 32;

}  // namespace

TimerId TimerQueue::add(MonotonicTime expiry, Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index].callback = std::move(callback);
  heap_.emplace_back();
  sift_node(heap_.size() - 1, {expiry, ++last_sequence_, slot_index});
  return TimerId{std::uint64_t{slots_[slot_index].generation} << kSlotIndexBits | slot_index};
}

void TimerQueue::cancel(TimerId id) {
  const auto slot_index = static_cast<std::uint32_t>(id);
  // The callback is destroyed last, because its destructor may cancel other timers.
  if (slot_index < slots_.size() &&
      slots_[slot_index].generation == static_cast<std::uint64_t>(id) >> kSlotIndexBits) {
    remove_timer(slot_index);
  }
}

MonotonicTime TimerQueue::get_next_expiry() const {
  return heap_.empty() ? kNoDeadline : heap_.front().expiry;
}

Callback TimerQueue::take_next() { return remove_timer(heap_.front().slot_index); }

void TimerQueue::clear() {
  while (!heap_.empty()) remove_timer(heap_.front().slot_index);
}

Callback TimerQueue::remove_timer(std::uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const HeapNode last_node = heap_.back();
  heap_.pop_back();
  if (slot.heap_index < heap_.size()) sift_node(slot.heap_index, last_node);
  ++slot.generation;
  free_slot_indexes_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::sift_node(std::size_t index, HeapNode node) {
  for (; index > 0 && node < heap_[(index - 1) / 2]; index = (index - 1) / 2) {
    store_node(index, heap_[(index - 1) / 2]);
  }
  for (std::size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (node < heap_[child]) break;
    store_node(std::exchange(index, child), heap_[child]);
  }
  store_node(index, node);
}

void TimerQueue::store_node(std::size_t index, const HeapNode& node) {
  heap_[index] = node;
  slots_[node.slot_index].heap_index = index;
}

}  // namespace tetherfs::runtime
