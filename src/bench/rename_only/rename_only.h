#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Each client moves one object around three directories in two partitions. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_file_rename_workload(const WorkloadOptions& options);
[[nodiscard]] std::unique_ptr<Workload> create_directory_rename_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
