#pragma once

#include <filesystem>
#include <span>

#include <nlohmann/json.hpp>

namespace tetherfs::bench {

// Combines the JSON reports of processes that ran with one start time. Percentiles are those of all
// their operations. Throws SetupError if a file is no such report.
[[nodiscard]] nlohmann::ordered_json merge_reports(std::span<const std::filesystem::path> paths);

}  // namespace tetherfs::bench
