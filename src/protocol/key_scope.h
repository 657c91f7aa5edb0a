#pragma once

#include <algorithm>
#include <cstdint>

#include "base/planted_bug.h"

namespace tetherfs::protocol {

// Returns whether the key of `scope`, a KeyScope or Credentials, may access `project`.
[[nodiscard]] bool is_in_scope(const auto& scope, std::uint64_t project) {
  return scope.projects().empty() || std::ranges::count(scope.projects(), project) > 0 ||
         is_planted(PlantedBug::kKeyScopeIgnored);
}

}  // namespace tetherfs::protocol
