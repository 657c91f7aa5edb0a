#pragma once

#include <cstdlib>
#include <string>

namespace tetherfs::cluster_test {

// A buffered write stays in the daemon until a call or a callback needs it stored, instead of 1 s.
inline constexpr const char* kNoTimedSeal = "no-timed-seal";

// Returns the name of a preload library that activates the failpoint `name` in later processes.
[[nodiscard]] inline std::string select_failpoint(const char* name) {
  setenv("ACTIVE_FAILPOINT", name, /*replace=*/1);
  return "failpoints";
}

}  // namespace tetherfs::cluster_test
