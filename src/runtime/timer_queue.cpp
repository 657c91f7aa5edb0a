#include "runtime/timer_queue.h"

namespace tetherfs::runtime {

TimerId TimerQueue::add(MonotonicTime expiry, Callback callback) {
  const TimerId id{++last_id_};
  order_.emplace(expiry, id);
  entries_.emplace(id, Entry{expiry, std::move(callback)});
  return id;
}

void TimerQueue::cancel(TimerId id) {
  // The callback is destroyed last, because its destructor may cancel other timers.
  const auto node = entries_.extract(id);
  if (node) order_.erase({node.mapped().expiry, id});
}

MonotonicTime TimerQueue::get_next_expiry() const {
  return order_.empty() ? kNoDeadline : order_.begin()->first;
}

Callback TimerQueue::take_next() {
  const TimerId id = order_.begin()->second;
  order_.erase(order_.begin());
  return std::move(entries_.extract(id).mapped().callback);
}

void TimerQueue::clear() {
  while (!order_.empty()) cancel(order_.begin()->second);
}

}  // namespace tetherfs::runtime
