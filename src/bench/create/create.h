#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Each client creates empty files in a directory of its own. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_file_creation_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
