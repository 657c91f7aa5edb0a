#include "simulation/runtime/process.h"

#include <utility>
#include <vector>

namespace tetherfs::simulation {

Process::Process(Simulation& simulation, std::string address, const ProcessOptions& options)
    : simulation_(simulation),
      address_(std::move(address)),
      options_(options),
      clock_(simulation, options.clock_rate) {
  std::vector<NetworkEndpoint*> endpoints;
  for (ShardIndex shard = 0; shard < options.loop_count; ++shard) {
    runtime::EventLoop& loop = loops_.emplace_back(simulation, clock_, options.loop_latency);
    endpoints.push_back(&endpoints_.emplace_back(simulation.get_network(), loop, address_));
  }
  for (ShardIndex shard = 0; options.has_transfer_loops && shard < options.loop_count; ++shard) {
    runtime::EventLoop& loop = loops_.emplace_back(simulation, clock_, options.loop_latency);
    endpoints[shard]->set_transfer_endpoint(
        endpoints_.emplace_back(simulation.get_network(), loop, address_));
  }
  simulation.get_network().add_host(address_, std::move(endpoints));
}

SimulatedExecutor& Process::create_executor() {
  SimulatedExecutor& executor = executors_.emplace_back(simulation_, options_.executor_latency);
  executor.set_paused(is_paused_);
  return executor;
}

void Process::crash(CrashKind kind) {
  if (std::exchange(is_crashed_, true)) return;
  set_paused(true);
  simulation_.get_network().remove_host(address_, kind);
}

void Process::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (SimulatedEventLoop& loop : loops_) loop.set_paused(is_paused);
  for (SimulatedExecutor& executor : executors_) executor.set_paused(is_paused);
}

}  // namespace tetherfs::simulation
