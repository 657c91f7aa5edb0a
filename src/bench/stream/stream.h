#pragma once

#include <memory>

#include "bench/workload.h"

namespace tetherfs::bench {

// Each client writes one large file, and then another client reads it. See docs/benchmarks.md.
[[nodiscard]] std::unique_ptr<Workload> create_stream_workload(const WorkloadOptions& options);

}  // namespace tetherfs::bench
