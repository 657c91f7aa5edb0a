#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>

#include "bench/driver.h"
#include "bench/statistics.h"
#include "bench/workload.h"

namespace tetherfs::bench {

struct BenchmarkOptions {
  WorkloadType workload_type{};
  WorkloadOptions workload;
  Schedule schedule;
  BackendFactory create_backend;
  std::size_t thread_count = 1;
  runtime::Duration timeline_interval{};  // Zero disables the timeline.
  // Returns the CPU time of all servers since any fixed instant. Set only for TetherFS.
  std::function<std::chrono::microseconds()> sample_server_cpu;
  // Runs between the preload and the measurement, with the path of the run's directory.
  std::function<void(const std::string& directory)> on_preloaded;
};

struct BenchmarkResult {
  std::string directory;
  Statistics statistics;
  std::optional<std::chrono::microseconds> server_cpu_time;
};

// Preloads a new top-level directory, which it leaves in place, and measures the workload there.
// Throws SetupError if the preload fails.
[[nodiscard]] BenchmarkResult run_benchmark(const BenchmarkOptions& options);

}  // namespace tetherfs::bench
