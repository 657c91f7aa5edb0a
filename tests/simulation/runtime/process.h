#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <string>

#include "simulation/runtime/simulated_clock.h"
#include "simulation/runtime/simulated_event_loop.h"
#include "simulation/runtime/simulated_executor.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::simulation {

struct ProcessOptions {
  std::uint32_t loop_count = 1;
  bool has_transfer_loops = false;  // One more for each of those loops.
  DurationRange loop_latency{std::chrono::microseconds(1), std::chrono::microseconds(20)};
  DurationRange executor_latency{std::chrono::microseconds(20), std::chrono::microseconds(500)};
  double clock_rate = 1;
};

// One run of a program on the host at `address`: its event loops, executors, clocks and sockets.
// Declare it before the objects that use it. To restart a program, call crash, destroy those
// objects and the Process, call SimulatedDisk::crash, and construct a new Process with the same
// address.
class Process {
 public:
  Process(Simulation& simulation, std::string address, const ProcessOptions& options = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { crash(); }

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] std::uint32_t get_loop_count() const { return options_.loop_count; }
  [[nodiscard]] runtime::EventLoop& get_loop(ShardIndex shard = 0) { return loops_.at(shard); }
  [[nodiscard]] runtime::Network& get_network(ShardIndex shard = 0) { return endpoints_.at(shard); }
  [[nodiscard]] runtime::EventLoop& get_transfer_loop(ShardIndex shard) {
    return get_loop(get_loop_count() + shard);
  }
  [[nodiscard]] runtime::Network& get_transfer_network(ShardIndex shard) {
    return get_network(get_loop_count() + shard);
  }
  [[nodiscard]] SimulatedClock& get_clock() { return clock_; }
  // The executor lives as long as the process.
  [[nodiscard]] SimulatedExecutor& create_executor();

  // Like SIGSTOP and SIGCONT: the clocks keep running, and input and connections accumulate.
  void pause() { set_paused(true); }
  void pause_loop(ShardIndex shard) { loops_.at(shard).set_paused(true); }
  void resume() { set_paused(is_crashed_); }

  // After this call no callback starts. It may be called from a callback of this process.
  void crash(CrashKind kind = CrashKind::kKill);
  [[nodiscard]] bool is_crashed() const { return is_crashed_; }

 private:
  void set_paused(bool is_paused);

  Simulation& simulation_;
  std::string address_;
  ProcessOptions options_;
  bool is_paused_ = false;
  bool is_crashed_ = false;
  SimulatedClock clock_;
  std::deque<SimulatedEventLoop> loops_;
  std::deque<NetworkEndpoint> endpoints_;
  std::deque<SimulatedExecutor> executors_;
};

}  // namespace tetherfs::simulation
