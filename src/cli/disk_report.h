#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "control/cluster_health.h"

// How `status` and `disk list` present the disks that hold chunks.
namespace tetherfs::cli {

// Returns a text such as "1.5 GiB".
[[nodiscard]] std::string format_size(std::uint64_t byte_count);

// Returns what `server` reports, or what the map has if it does not answer.
[[nodiscard]] std::vector<proto::DiskStatus> list_disks(const control::ServerHealth& server);

// Returns "N of M chunks done, about T left".
[[nodiscard]] std::string describe_transfer(const proto::TransferProgress& progress,
                                            std::string_view unit = "chunks");

// Returns one sentence for each disk or directory of `server` that needs attention.
[[nodiscard]] std::vector<std::string> describe_disk_problems(const control::ServerHealth& server);

// Returns an array with an object for each disk.
[[nodiscard]] nlohmann::ordered_json encode_disks(const control::ServerHealth& server);
// Returns null if nothing remains.
[[nodiscard]] nlohmann::ordered_json encode_transfer(const proto::TransferProgress& progress);

// Prints a table of the disks, and a line for each repair and evacuation.
void print_disks(const control::ClusterHealth& health);

// True if `server` makes writes fail for lack of space.
[[nodiscard]] bool is_server_full(const control::ServerHealth& server);

}  // namespace tetherfs::cli
