#pragma once

#include <string>

#include "simulation/cluster.h"

namespace tetherfs::simulation {

// Returns one line for each chunk file, and for each row with cells, that an empty file system
// must not have. It may keep only headers, chunk fences, client sessions and the root's record.
// Every server must be running.
[[nodiscard]] std::string find_leaks(Cluster& cluster);

}  // namespace tetherfs::simulation
