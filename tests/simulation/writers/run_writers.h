#pragma once

#include <cstdint>

#include "simulation/outcome.h"

namespace tetherfs::simulation::writers {

// Runs a WriterWorkload, first without faults and then while its hosts crash, pause and are cut off
// during barriers and elections. Prints the cause of a failure to standard output.
[[nodiscard]] SeedResult run_writers(std::uint64_t seed, bool is_verbose);

}  // namespace tetherfs::simulation::writers
