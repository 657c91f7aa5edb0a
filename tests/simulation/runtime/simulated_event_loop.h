#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "runtime/event_loop.h"
#include "simulation/runtime/scheduler.h"
#include "simulation/runtime/simulated_clock.h"

namespace tetherfs::simulation {

// An event loop whose iterations take no virtual time. An iteration starts a random latency after
// work arrives, so that input forms batches.
class SimulatedEventLoop final : public runtime::EventLoop {
 public:
  SimulatedEventLoop(Scheduler& scheduler, const SimulatedClock& clock, DurationRange latency);

  void post(Callback callback) override;
  [[nodiscard]] runtime::MonotonicTime get_monotonic_time() const override;
  [[nodiscard]] Timestamp get_wall_time() const override;
  [[nodiscard]] std::uint64_t generate_random() override;
  void defer(Callback callback) override;
  void defer_until_idle(Callback callback) override;
  runtime::TimerId add_timer(runtime::MonotonicTime expiry, Callback callback) override;
  void cancel_timer(runtime::TimerId id) override;

  // While paused, callbacks accumulate and the clocks keep running.
  void set_paused(bool is_paused);

 private:
  using TimerKey = std::pair<runtime::MonotonicTime, runtime::TimerId>;

  struct PendingTimer {
    runtime::MonotonicTime expiry;
    Callback callback;
  };

  void schedule_iteration();
  void run_iteration();
  void run_expired_timers();
  void run_deferred_callbacks();

  Scheduler& scheduler_;
  const SimulatedClock& clock_;
  DurationRange latency_;
  bool is_paused_ = false;
  bool is_in_iteration_ = false;
  std::uint64_t added_timer_count_ = 0;
  Wakeup wakeup_;
  absl::flat_hash_map<runtime::TimerId, PendingTimer> timers_;
  absl::btree_set<TimerKey> timer_order_;
  std::deque<Callback> posted_callbacks_;
  std::deque<Callback> deferred_callbacks_;
  std::deque<Callback> idle_callbacks_;
};

}  // namespace tetherfs::simulation
