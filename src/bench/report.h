#pragma once

#include <string>

#include "bench/benchmark.h"

namespace tetherfs::bench {

// Returns one JSON object, with the fields that docs/benchmarks.md lists.
[[nodiscard]] std::string format_json_report(const BenchmarkOptions& options,
                                             const BenchmarkResult& result);

// Returns a summary of a few lines. It does not describe the violations.
[[nodiscard]] std::string format_text_report(const BenchmarkResult& result);

}  // namespace tetherfs::bench
