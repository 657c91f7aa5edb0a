#pragma once

#include <source_location>
#include <string_view>

namespace tetherfs {

// Prints `message` and aborts the process.
[[noreturn]] void abort_process(std::string_view message,
                                std::source_location location = std::source_location::current());

// Aborts unless `condition` holds, in every build type. Only for invariants: input from a client or
// a peer must never reach a failing check.
inline void check(bool condition, std::string_view invariant,
                  std::source_location location = std::source_location::current()) {
  if (!condition) [[unlikely]] {
    abort_process(invariant, location);
  }
}

}  // namespace tetherfs
