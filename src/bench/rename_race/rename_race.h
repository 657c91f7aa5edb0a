#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Clients move directories among 32 hot parents, which are moved below one another in opposing
// pairs and longer rings meanwhile. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_rename_race_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
