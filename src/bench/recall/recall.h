#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// One client changes a directory that all others cache. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_recall_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
