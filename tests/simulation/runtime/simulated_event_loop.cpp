#include "simulation/runtime/simulated_event_loop.h"

#include <algorithm>
#include <chrono>

namespace tetherfs::simulation {

namespace {

// Later timers, such as those at kNoDeadline, never fire.
constexpr Duration kTimerHorizon = std::chrono::years(1);

void run_first_callback(std::deque<Callback>& callbacks) {
  Callback callback = std::move(callbacks.front());
  callbacks.pop_front();
  callback();
}

}  // namespace

SimulatedEventLoop::SimulatedEventLoop(Scheduler& scheduler, const SimulatedClock& clock,
                                       DurationRange latency)
    : scheduler_(scheduler),
      clock_(clock),
      latency_(latency),
      wakeup_(scheduler, [this] { run_iteration(); }) {}

void SimulatedEventLoop::post(Callback callback) {
  posted_callbacks_.push_back(std::move(callback));
  schedule_iteration();
}

runtime::MonotonicTime SimulatedEventLoop::get_monotonic_time() const {
  return clock_.get_monotonic_time();
}

Timestamp SimulatedEventLoop::get_wall_time() const { return clock_.get_wall_time(); }

std::uint64_t SimulatedEventLoop::generate_random() {
  return scheduler_.get_random().generate_bits();
}

void SimulatedEventLoop::defer(Callback callback) {
  deferred_callbacks_.push_back(std::move(callback));
  schedule_iteration();
}

void SimulatedEventLoop::defer_until_idle(Callback callback) {
  idle_callbacks_.push_back(std::move(callback));
  schedule_iteration();
}

runtime::TimerId SimulatedEventLoop::add_timer(runtime::MonotonicTime expiry, Callback callback) {
  const runtime::TimerId id{++added_timer_count_};
  timers_.emplace(id, PendingTimer{expiry, std::move(callback)});
  timer_order_.emplace(expiry, id);
  schedule_iteration();
  return id;
}

void SimulatedEventLoop::cancel_timer(runtime::TimerId id) {
  // The callback's destructor may cancel another timer, so it must run after the removal.
  const auto timer = timers_.extract(id);
  if (timer) timer_order_.erase({timer.mapped().expiry, id});
}

void SimulatedEventLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) wakeup_.cancel();
  schedule_iteration();
}

void SimulatedEventLoop::schedule_iteration() {
  if (is_paused_ || is_in_iteration_) return;
  const Duration now = scheduler_.get_time();
  if (!posted_callbacks_.empty() || !deferred_callbacks_.empty() || !idle_callbacks_.empty()) {
    wakeup_.schedule_by(now + scheduler_.get_random().generate_duration(latency_));
  }
  if (timers_.empty()) return;
  const runtime::MonotonicTime expiry = timer_order_.begin()->first;
  if (expiry > get_monotonic_time() + kTimerHorizon) return;
  const Duration expiry_time = clock_.to_virtual_time(std::max(expiry, get_monotonic_time()));
  wakeup_.schedule_by(std::max(expiry_time, now + Duration(1)));
}

void SimulatedEventLoop::run_iteration() {
  is_in_iteration_ = true;
  run_deferred_callbacks();
  // A real loop may see an expired timer before or after input, which matters after a pause.
  const bool are_timers_first = scheduler_.get_random().generate_bool(0.5);
  if (are_timers_first) run_expired_timers();
  for (std::size_t count = posted_callbacks_.size(); count > 0 && !is_paused_; --count) {
    run_first_callback(posted_callbacks_);
    run_deferred_callbacks();
  }
  if (!are_timers_first) run_expired_timers();
  while (!idle_callbacks_.empty() && !is_paused_) {
    run_first_callback(idle_callbacks_);
    run_deferred_callbacks();
  }
  is_in_iteration_ = false;
  schedule_iteration();
}

void SimulatedEventLoop::run_expired_timers() {
  // A timer that is added here waits for the next iteration, so that virtual time advances.
  const runtime::TimerId last_id{added_timer_count_};
  while (!timers_.empty() && !is_paused_) {
    const auto [expiry, id] = *timer_order_.begin();
    if (expiry > get_monotonic_time() || id > last_id) return;
    timer_order_.erase(timer_order_.begin());
    timers_.extract(id).mapped().callback();
    run_deferred_callbacks();
  }
}

void SimulatedEventLoop::run_deferred_callbacks() {
  while (!deferred_callbacks_.empty() && !is_paused_) run_first_callback(deferred_callbacks_);
}

}  // namespace tetherfs::simulation
