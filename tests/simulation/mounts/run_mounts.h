#pragma once

#include <cstdint>

#include "simulation/outcome.h"

namespace tetherfs::simulation::mounts {

// Runs scenarios on several hosts with model kernels, first without faults and then with them. The
// result depends only on `seed` and the planted bug. Prints why a seed failed, and with
// `is_verbose` every call, upcall and change of the kernels' caches.
[[nodiscard]] SeedResult run_mounts(std::uint64_t seed, bool is_verbose);
// Like run_mounts, but only races cached reads with appends and truncations, without faults.
[[nodiscard]] SeedResult run_resizes(std::uint64_t seed, bool is_verbose);
// Like run_mounts, but only follows files through idle descriptors, while leaders change.
[[nodiscard]] SeedResult run_watches(std::uint64_t seed, bool is_verbose);
// The scenarios of either, on hosts with the page connection.
[[nodiscard]] SeedResult run_pages(std::uint64_t seed, bool is_verbose);

}  // namespace tetherfs::simulation::mounts
