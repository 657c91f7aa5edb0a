#pragma once

#include <cstdint>

#include "simulation/outcome.h"

namespace tetherfs::simulation {

// Restores backups of any history on some or all servers, loses majorities, and runs forced
// recoveries, while the clocks jump by up to decades. After each such event, the cluster must have
// exactly the files of the history that the operator has chosen.
[[nodiscard]] SeedResult run_restore_seed(std::uint64_t seed, bool is_verbose);

}  // namespace tetherfs::simulation
