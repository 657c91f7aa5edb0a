#pragma once

#include <string>

#include "verify/history.h"
#include "verify/search/linearization.h"

namespace tetherfs::verify {

// Describes the target of an incomplete `linearization` of `history`: its recorded result, the
// model's result, and the few earlier and pending operations that concern it.
[[nodiscard]] std::string explain_target(const History& history, Linearization& linearization);

}  // namespace tetherfs::verify
