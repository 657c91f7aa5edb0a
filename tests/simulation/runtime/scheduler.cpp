#include "simulation/runtime/scheduler.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace tetherfs::simulation {

Scheduler::EventId Scheduler::schedule_at(Duration time, Callback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const EventId id{std::max(time, time_), ++scheduled_count_, free_slot_indexes_.back()};
  free_slot_indexes_.pop_back();
  slots_[id.slot_index] = {id.sequence, std::move(callback)};
  events_.push(id);
  return id;
}

Scheduler::EventId Scheduler::schedule_after(Duration delay, Callback callback) {
  return schedule_at(time_ + delay, std::move(callback));
}

bool Scheduler::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!is_done()) {
    while (!events_.empty() &&
           slots_[events_.top().slot_index].sequence != events_.top().sequence) {
      events_.pop();
    }
    if (events_.empty() || events_.top().time > deadline) {
      time_ = deadline;
      return false;
    }
    const EventId id = events_.top();
    events_.pop();
    time_ = id.time;
    const std::pair order(id.time, id.sequence);
    trace_hash_ = XXH3_64bits_withSeed(&order, sizeof(order), trace_hash_);
    release_slot(id)();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  static_cast<void>(run_until([] { return false; }, duration));
}

void Scheduler::add_to_trace_hash(std::string_view data) {
  trace_hash_ = XXH3_64bits_withSeed(data.data(), data.size(), trace_hash_);
}

Callback Scheduler::release_slot(EventId id) {
  free_slot_indexes_.push_back(id.slot_index);
  slots_[id.slot_index].sequence = 0;
  return std::move(slots_[id.slot_index].callback);
}

void Wakeup::schedule_by(Duration time) {
  if (event_ && event_->time <= time) return;
  cancel();
  event_ = scheduler_.schedule_at(time, [this] {
    event_.reset();
    callback_();
  });
}

void Wakeup::cancel() {
  if (event_) scheduler_.cancel_event(*std::exchange(event_, std::nullopt));
}

}  // namespace tetherfs::simulation
