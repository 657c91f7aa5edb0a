#pragma once

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/check.h"
#include "bench/backends/posix_backend.h"
#include "bench/benchmark.h"

namespace tetherfs::bench {

// Options for a fixed number of operations in a temporary directory, which the destructor removes.
struct LocalBenchmark {
  LocalBenchmark(std::string_view workload, std::size_t client_count, std::size_t operation_count)
      : directory(std::filesystem::temp_directory_path() / "tetherfs-bench-XXXXXX") {
    check(mkdtemp(directory.data()) != nullptr, "mkdtemp failed");
    options = {
        .workload_type = *std::ranges::find(get_workload_types(), workload, &WorkloadType::name),
        .workload = {.client_count = client_count, .file_count = 500, .seed = 1},
        .schedule = {.duration = std::chrono::hours(1), .operation_limit = operation_count},
        .create_backend = make_posix_factory({directory}),
        .thread_count = client_count};
  }
  LocalBenchmark(const LocalBenchmark&) = delete;
  LocalBenchmark& operator=(const LocalBenchmark&) = delete;
  ~LocalBenchmark() { std::filesystem::remove_all(directory); }

  std::string directory;
  BenchmarkOptions options;
};

}  // namespace tetherfs::bench
