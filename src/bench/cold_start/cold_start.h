#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// The clients of `mix` work, idle for WorkloadOptions::idle_duration, and then all start at once.
// Only the second phase is reported. It requires Schedule::rate.
[[nodiscard]] std::unique_ptr<Workload> create_cold_start_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
