#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// All clients rename files from other partitions onto one name. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_rename_over_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
