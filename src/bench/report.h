#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

#include "bench/benchmark.h"

namespace tetherfs::bench {

// Returns the fields of a report that are also defined for several processes together.
[[nodiscard]] nlohmann::ordered_json format_statistics(const Statistics& statistics);

// Returns one JSON object, with the fields that docs/benchmarks.md lists.
[[nodiscard]] std::string format_json_report(const BenchmarkOptions& options,
                                             const BenchmarkResult& result);

// Returns a summary of a few lines. It does not describe the violations.
[[nodiscard]] std::string format_text_report(const BenchmarkResult& result);

}  // namespace tetherfs::bench
