#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"
#include "storage/log/write_ahead_log.h"

namespace tetherfs::storage {

// A simulated server that runs only a WriteAheadLog.
class LogServer {
 public:
  LogServer(const LogOptions& options, std::uint64_t seed) : simulation(seed), options_(options) {}

  // Kills the process, which keeps unsynced writes in the page cache.
  void stop() {
    log.reset();
    process.reset();
  }

  void start() {
    stop();
    process.emplace(simulation, "server:1", simulation::ProcessOptions{.loop_count = 2});
    log.emplace(disk, process->create_executor(), options_, process->get_loop().generate_random());
  }

  void restart_after_power_loss() {
    stop();
    disk.crash();
    start();
  }

  void write_durably(const LogBatch& batch) {
    bool is_durable = false;
    log->write_batch(batch, process->get_loop(), [&] { is_durable = true; });
    check(simulation.run_until([&] { return is_durable; }, std::chrono::seconds(1)),
          "a batch becomes durable");
  }

  std::vector<LogEntry> read_entries(GroupId group, LogIndex first_index, LogIndex last_index,
                                     std::size_t max_bytes = kMebibyte) {
    return simulation.run_task(await_entries(
        log->read_entries(process->get_loop(), group, first_index, last_index, max_bytes)));
  }

  simulation::Simulation simulation;
  simulation::SimulatedDisk disk{simulation.get_random()};
  std::optional<simulation::Process> process;
  std::optional<WriteAheadLog> log;

 private:
  static Task<std::vector<LogEntry>> await_entries(runtime::Future<std::vector<LogEntry>> future) {
    co_return co_await future;
  }

  LogOptions options_;
};

}  // namespace tetherfs::storage
