#include "simulation/runtime/scheduler.h"

#include <xxhash.h>

#include <algorithm>

namespace tetherfs::simulation {

Scheduler::EventId Scheduler::schedule_at(Duration time, Callback callback) {
  const EventId id{std::max(time, time_), ++scheduled_count_};
  events_.emplace(id, std::move(callback));
  return id;
}

Scheduler::EventId Scheduler::schedule_after(Duration delay, Callback callback) {
  return schedule_at(time_ + delay, std::move(callback));
}

bool Scheduler::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!is_done()) {
    if (events_.empty() || events_.begin()->first.first > deadline) {
      time_ = deadline;
      return false;
    }
    const EventId id = events_.begin()->first;
    Callback callback = std::move(events_.begin()->second);
    events_.erase(events_.begin());
    time_ = id.first;
    trace_hash_ = XXH3_64bits_withSeed(&id, sizeof(id), trace_hash_);
    callback();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  static_cast<void>(run_until([] { return false; }, duration));
}

void Scheduler::add_to_trace_hash(std::string_view data) {
  trace_hash_ = XXH3_64bits_withSeed(data.data(), data.size(), trace_hash_);
}

void Wakeup::schedule_by(Duration time) {
  if (event_ && event_->first <= time) return;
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
