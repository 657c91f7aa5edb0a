#pragma once

#include <chrono>
#include <string>

#include <absl/functional/function_ref.h>

#include "simulation/outcome.h"
#include "simulation/runtime/simulation.h"

namespace tetherfs::simulation {

// Polls `is_done`, which may run the simulation itself. Throws SeedFailure after two minutes.
inline void wait_until(Simulation& simulation, const std::string& description,
                       absl::FunctionRef<bool()> is_done) {
  const Duration deadline = simulation.get_time() + std::chrono::minutes(2);
  while (!is_done()) {
    if (simulation.get_time() > deadline) {
      throw SeedFailure(Outcome::kNoProgress, "timed out waiting until " + description);
    }
    simulation.run_for(std::chrono::milliseconds(100));
  }
}

}  // namespace tetherfs::simulation
