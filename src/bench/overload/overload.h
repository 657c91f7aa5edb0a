#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Measures the capacity, offers twice as much, and then 40% of it. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_overload_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
