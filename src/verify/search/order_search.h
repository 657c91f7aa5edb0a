#pragma once

#include <cstdint>

#include "verify/history_checker.h"
#include "verify/search/linearization.h"

namespace tetherfs::verify {

// Extends `linearization` until it is complete, no order can finish its target, or its step count
// reaches `max_step_count`. In the last two cases it is left at the furthest target reached.
//
// Each target is passed by depth-first searches with memoization that revise a suffix of the moves.
// They differ in the length of that suffix, in how many more operations of unknown outcome they may
// apply, and in which operations they consider. They share the steps, and only a search that met no
// such limit reports a violation.
[[nodiscard]] Verdict complete_linearization(Linearization& linearization,
                                             std::uint64_t max_step_count);

}  // namespace tetherfs::verify
