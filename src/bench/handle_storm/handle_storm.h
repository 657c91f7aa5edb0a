#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Clients hold many open files and stale handles, and use all of them at once after a server has
// failed. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_handle_storm_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
