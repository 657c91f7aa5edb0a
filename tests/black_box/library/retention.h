#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>

#include "simulation/runtime/random.h"

namespace tetherfs::black_box::library {

// A table of kRetentionLevelCount * `level_size` slots keeps items of all ages in bounded memory,
// because each level is replaced half as often as the one before it.
inline constexpr std::size_t kRetentionLevelCount = 14;

// Returns the slot that the next item replaces.
[[nodiscard]] inline std::size_t choose_replaced_slot(simulation::Random& random,
                                                      std::size_t level_size) {
  const std::size_t level =
      std::min<std::size_t>(std::countr_zero(random.generate_bits()), kRetentionLevelCount - 1);
  return level * level_size + random.generate_below(level_size);
}

}  // namespace tetherfs::black_box::library
