#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// All clients wait for one file lock. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_lock_handoff_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
