#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "bench/cluster_meter.h"
#include "bench/driver.h"
#include "bench/statistics.h"
#include "bench/workload.h"

namespace tetherfs::bench {

// File data that all clients together moved in one direction.
struct Transfer {
  std::uint64_t byte_count = 0;
  runtime::Duration duration{};
};

struct Bandwidth {
  Transfer write;
  Transfer read;
};

// A field of the report that only one workload has.
struct Figure {
  std::string name;
  std::variant<std::uint64_t, double, bool> value;
};

struct BenchmarkResult {
  std::string directory;
  Statistics statistics;
  std::optional<std::chrono::microseconds> server_cpu_time;
  std::optional<Bandwidth> bandwidth;
  std::vector<Figure> figures;
  // Why the run tested less than the workload is meant to. They are not violations.
  std::vector<std::string> warnings;
};

// Runs the phases of one benchmark and adds them to its result. Its clock starts when it is
// constructed. `clients` has one element per client of the pool.
class Measurement {
 public:
  // `meter` is null if the servers cannot be observed.
  Measurement(ClientPool& pool, ClusterMeter* meter, const Schedule& schedule,
              BenchmarkResult& result);

  // Also restarts the usage of the servers.
  void restart_clock();
  void run_on_schedule(const WorkloadClients& clients);
  // Ignores the schedule: each client runs until it is finished.
  void run_to_completion(const WorkloadClients& clients);
  // As ClientPool::run_pipelined, and records each Violation. The tasks are not operations.
  void run_checks(std::string_view name, std::size_t item_count,
                  const std::function<Task<void>(Backend&, std::size_t index)>& create_task);

  // Takes a sample and returns the usage since the construction. Needs a meter.
  ClusterUsage sample_usage();

  void add_figure(std::string name, decltype(Figure::value) value);
  void add_violation(std::string description);
  void add_warning(std::string warning);

  [[nodiscard]] std::uint64_t get_operation_count(std::string_view name) const;
  [[nodiscard]] runtime::Duration get_elapsed() const;
  [[nodiscard]] const Schedule& get_schedule() const { return schedule_; }
  [[nodiscard]] bool has_meter() const { return meter_ != nullptr; }
  [[nodiscard]] ClusterMeter& get_meter() const { return *meter_; }
  [[nodiscard]] BenchmarkResult& get_result() const { return result_; }

 private:
  void run_clients(const WorkloadClients& clients, const Schedule& schedule);

  ClientPool& pool_;
  ClusterMeter* meter_;
  Schedule schedule_;
  BenchmarkResult& result_;
  ClusterUsage initial_usage_;
  runtime::MonotonicTime start_time_;
};

}  // namespace tetherfs::bench
