#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Clients write temporary files and rename them into directories that other clients list and read.
// See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_publish_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
