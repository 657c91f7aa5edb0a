#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Clients create and delete files, and try the stale handles of each file's number on every server.
// See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_identity_reuse_workload(
    const WorkloadOptions& options);

}  // namespace tetherfs::bench
