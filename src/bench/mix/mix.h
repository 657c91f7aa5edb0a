#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// The metadata operations of genomics pipelines, on a preloaded tree. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_mix_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
