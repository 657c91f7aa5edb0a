#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "control/cluster_health.h"

// How the commands present erasure coding.
namespace tetherfs::cli {

// Returns the sums over the chunk groups that have a leader.
[[nodiscard]] proto::CodingStatus sum_coding_status(const control::ClusterHealth& health);

[[nodiscard]] std::string describe_coding_policy(const proto::ClusterMap& map);
[[nodiscard]] std::vector<std::string> describe_coding_problems(
    const control::ClusterHealth& health);

// Returns null, and prints nothing, if no code was ever configured.
[[nodiscard]] nlohmann::ordered_json encode_coding(const control::ClusterHealth& health);
void print_coding(const control::ClusterHealth& health);

}  // namespace tetherfs::cli
