#pragma once

#include <cstdint>

#include "simulation/run_seed.h"

namespace tetherfs::simulation::writers {

// Evicts and readmits hosts under faults, while they rename, create directories and write. It
// checks that
//  - a change that is not visible when the eviction returns never takes effect, unless it began
//    after the start of the eviction and is still running at the readmission;
//  - a change that succeeds is visible, and one that fails with Error::kHostEvicted is not;
//  - no other host is refused, and a readmitted host can change files again.
[[nodiscard]] SeedResult run_evictions(std::uint64_t seed, bool is_verbose);

}  // namespace tetherfs::simulation::writers
