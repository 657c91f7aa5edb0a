#pragma once

#include <cstdint>

#include "simulation/configuration.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

enum class AddedWorkloads : std::uint8_t { kNone, kProjects, kProjectsAndSnapshots };

// Runs the workload under faults, then the liveness phase, then checks the history. The result
// depends only on `seed` and the planted bug. Prints why a seed failed, and with `is_verbose` the
// whole log and history.
[[nodiscard]] SeedResult run_seed(std::uint64_t seed, bool is_verbose,
                                  Configuration (*generate)(Random&),
                                  AddedWorkloads added = AddedWorkloads::kNone);

}  // namespace tetherfs::simulation
