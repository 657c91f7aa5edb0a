#pragma once

#include <cstdint>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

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
  struct Entry {
    MonotonicTime expiry;
    Callback callback;
  };

  absl::btree_set<std::pair<MonotonicTime, TimerId>> order_;
  absl::flat_hash_map<TimerId, Entry> entries_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tetherfs::runtime
