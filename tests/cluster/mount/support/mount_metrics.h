#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/strings/str_split.h>

#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

// Returns the values of the metric `name` of the daemon with the --metrics-address `address`, by
// the value of their only label. The result is empty unless that daemon answers.
[[nodiscard]] inline std::map<std::string, std::uint64_t> read_mount_counters(
    const std::string& address, const std::string& name) {
  const CommandResult result = run_command(
      {"curl", "--silent", "--noproxy", "*", "--max-time", "30", "http://" + address + "/metrics"});
  std::map<std::string, std::uint64_t> counters;
  for (const auto line : absl::StrSplit(result.output, '\n')) {
    const std::vector<std::string> parts = absl::StrSplit(line, '"');
    if (parts.size() == 3 && parts[0].starts_with(name + '{'))
      counters[parts[1]] = static_cast<std::uint64_t>(std::stod(parts[2].substr(1)));
  }
  return counters;
}

[[nodiscard]] inline std::map<std::string, std::uint64_t> read_directory_cache_events(
    const std::string& address) {
  return read_mount_counters(address, "tetherfs_mount_directory_cache_events_total");
}

}  // namespace tetherfs::cluster_test
