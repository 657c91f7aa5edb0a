#include "simulation/runtime/simulated_executor.h"

#include <utility>

namespace tetherfs::simulation {

SimulatedExecutor::SimulatedExecutor(Scheduler& scheduler, DurationRange latency)
    : scheduler_(scheduler),
      latency_(latency),
      wakeup_(scheduler, [this] { run_next_callback(); }) {}

void SimulatedExecutor::post(Callback callback) {
  callbacks_.push_back(std::move(callback));
  schedule_next_callback();
}

void SimulatedExecutor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) wakeup_.cancel();
  schedule_next_callback();
}

void SimulatedExecutor::schedule_next_callback() {
  if (is_paused_ || callbacks_.empty() || wakeup_.is_pending()) return;
  wakeup_.schedule_by(scheduler_.get_time() + scheduler_.get_random().generate_duration(latency_));
}

void SimulatedExecutor::run_next_callback() {
  Callback callback = std::move(callbacks_.front());
  callbacks_.pop_front();
  schedule_next_callback();
  callback();
}

}  // namespace tetherfs::simulation
