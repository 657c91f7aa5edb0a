#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/cluster_meter.h"
#include "bench/driver.h"
#include "bench/measurement.h"
#include "bench/workload.h"

namespace tetherfs::bench {

struct BenchmarkOptions {
  WorkloadType workload_type{};
  WorkloadOptions workload;
  Schedule schedule;
  BackendFactory create_backend;
  std::size_t thread_count = 1;
  std::size_t max_backend_count = ClientPool::kUnlimited;
  runtime::Duration timeline_interval{};           // Zero disables the timeline.
  ClusterMeter::Collector collect_cluster_health;  // Set only for TetherFS.
  bool omits_server_figures = false;               // It is then called only for the placement map.
  std::vector<pid_t> daemon_process_ids;           // Their CPU time is reported.
  // The wall time at which the measurement starts. Empty means as soon as the preload ends.
  std::optional<std::chrono::sys_seconds> start_time;
  // Runs between the preload and the measurement, with the path of the run's directory.
  std::function<void(const std::string& directory)> on_preloaded;
};

// Preloads a new top-level directory and measures the workload there.
// Throws SetupError if the preload fails.
[[nodiscard]] BenchmarkResult run_benchmark(const BenchmarkOptions& options);

}  // namespace tetherfs::bench
