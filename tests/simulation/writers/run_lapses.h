#pragma once

#include <cstdint>

#include "simulation/run_seed.h"

namespace tetherfs::simulation::writers {

// Checks the guard of a lapse against the faults that the workload itself has injected: the call of
// a job that was cut off or paused never reaches its rerun, and no call fails after an outage of
// only the servers.
[[nodiscard]] SeedResult run_lapses(std::uint64_t seed, bool is_verbose);

}  // namespace tetherfs::simulation::writers
