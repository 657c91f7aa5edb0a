#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// All clients create in, rename into, list and look up in one large directory. See
// docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_hot_directory_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
