#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Pending timers, ordered by expiry and then by creation.
class TimerQueue {
 public:
  TimerId add(MonotonicTime expiry, Callback callback);
  // Does nothing if `id` is not pending.
  void cancel(TimerId id);

  // Returns kNoDeadline if the queue is empty.
  [[nodiscard]] MonotonicTime get_next_expiry() const;
  // Removes the earliest timer and returns its callback. The queue must not be empty.
  [[nodiscard]] Callback take_next();
  void clear();

 private:
  struct HeapNode {
    MonotonicTime expiry;
    std::uint64_t sequence = 0;
    std::uint32_t slot_index = 0;

    auto operator<=>(const HeapNode&) const = default;
  };

  // A TimerId consists of a slot's generation and its index.
  struct Slot {
    Callback callback;
    std::uint32_t generation = 1;
    std::uint32_t heap_index = 0;
  };

  Callback remove_timer(std::uint32_t slot_index);
  // Puts `node` into the vacant position `index`, and restores the heap's order.
  void sift_node(std::size_t index, HeapNode node);
  void store_node(std::size_t index, const HeapNode& node);

  std::vector<HeapNode> heap_;  // A binary heap, with the earliest timer first.
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slot_indexes_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace tetherfs::runtime
