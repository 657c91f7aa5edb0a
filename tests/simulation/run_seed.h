#pragma once

#include <cstdint>

#include "simulation/configuration.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

// Runs the workload under faults, then the liveness phase, then checks the history. The result
// depends only on `seed` and the planted bug. Prints why a seed failed, and with `is_verbose` the
// whole log and history. `has_projects` adds a ProjectWorkload.
[[nodiscard]] SeedResult run_seed(std::uint64_t seed, bool is_verbose,
                                  Configuration (*generate)(Random&), bool has_projects = false);

}  // namespace tetherfs::simulation
