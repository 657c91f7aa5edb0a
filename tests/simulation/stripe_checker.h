#pragma once

#include <set>
#include <string>

#include "simulation/cluster.h"

// Compares the leaders' catalogs with the fragment files on the simulated disks.
namespace tetherfs::simulation {

[[nodiscard]] inline bool is_fragment_path(const std::string& path) {
  return path.find(".fragments/") != std::string::npos;
}

// Throws SeedFailure if a listed fragment has no file. A disk keeps its files when it fails, so
// this holds at every instant, except for the data directories of `replaced_servers`.
void check_fragments_exist(Cluster& cluster, const std::set<ServerId>& replaced_servers);

// True if every group has a leader, and each of its fragments has a file on a disk in use.
[[nodiscard]] bool are_fragments_available(Cluster& cluster);

// Returns a line for each chunk that is not converted, each stripe of another code than the
// configured one, and each fragment that is unavailable, corrupt or unlisted.
[[nodiscard]] std::string describe_unfinished_coding(Cluster& cluster);

}  // namespace tetherfs::simulation
