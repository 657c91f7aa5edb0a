#pragma once

#include <cstddef>
#include <cstdint>

#include "verify/history.h"

namespace tetherfs::verify {

struct GeneratorOptions {
  std::uint64_t seed = 1;
  std::size_t operation_count = 1000;
  std::uint32_t client_count = 8;
  std::uint32_t name_count = 4;
  // The share of mutations whose outcome is unknown. Half of them are applied.
  double unknown_probability = 0;
};

// Returns a history of conflicting random calls. It is linearizable by construction: each step runs
// on the model's tree at a random point within its call.
[[nodiscard]] History generate_history(const GeneratorOptions& options);

}  // namespace tetherfs::verify
