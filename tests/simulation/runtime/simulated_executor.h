#pragma once

#include <deque>

#include "runtime/event_loop.h"
#include "simulation/runtime/scheduler.h"

namespace tetherfs::simulation {

// A worker thread. Each callback runs after a random latency, in the order of posting.
class SimulatedExecutor final : public runtime::Executor {
 public:
  SimulatedExecutor(Scheduler& scheduler, DurationRange latency);

  void post(Callback callback) override;

  void set_latency(DurationRange latency) { latency_ = latency; }
  // While paused, callbacks accumulate.
  void set_paused(bool is_paused);

 private:
  void schedule_next_callback();
  void run_next_callback();

  Scheduler& scheduler_;
  DurationRange latency_;
  bool is_paused_ = false;
  Wakeup wakeup_;
  std::deque<Callback> callbacks_;
};

}  // namespace tetherfs::simulation
