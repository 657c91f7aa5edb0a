#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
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

// File data that all clients together moved in one direction.
struct Transfer {
  std::uint64_t byte_count = 0;
  runtime::Duration duration{};
};

struct Bandwidth {
  Transfer write;
  Transfer read;
};

struct BenchmarkResult {
  std::string directory;
  Statistics statistics;
  std::optional<std::chrono::microseconds> server_cpu_time;
  std::optional<Bandwidth> bandwidth;
};

// Preloads a new top-level directory and measures the workload there.
// Throws SetupError if the preload fails.
[[nodiscard]] BenchmarkResult run_benchmark(const BenchmarkOptions& options);

}  // namespace tetherfs::bench
