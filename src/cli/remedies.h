#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "control/cluster_health.h"

namespace tetherfs::cli {

struct Remedy {
  std::string purpose;
  std::string command;  // For a shell. Words in capitals stand for the operator's values.
};

// Returns the commands that address the problems of `health`, most urgent first. None of them
// discards data. `config_path` is the caller's config file.
[[nodiscard]] std::vector<Remedy> list_remedies(const control::ClusterHealth& health,
                                                const std::filesystem::path& config_path);

}  // namespace tetherfs::cli
