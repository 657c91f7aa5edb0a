#pragma once

#include <rapidcheck.h>

#include <cstddef>
#include <ostream>
#include <string>
#include <vector>

#include "property/call.h"
#include "property/file_system.h"

namespace tetherfs::property_test {

// Chooses a path among those that exist when the call is made. So most calls reach an object, even
// after shrinking has removed earlier ones.
struct PathChoice {
  enum class Base : std::uint8_t { kObject, kFile, kDirectory };

  Base base = Base::kObject;
  std::size_t index = 0;  // Modulo the number of candidates.
  std::string suffix;     // If not empty, a relative path below the chosen object.
};

struct CallTemplate {
  Call call;  // Without its paths.
  PathChoice path;
  PathChoice target;  // For link and rename.
};

// RapidCheck calls this to print a counterexample.
// NOLINTNEXTLINE(readability-identifier-naming)
inline void showValue(const CallTemplate& call_template, std::ostream& stream) {
  stream << get_name(call_template.call.kind);
}

// No path or symbolic link has ".." or starts with "/", so none leaves the directory under test.
[[nodiscard]] rc::Gen<std::vector<CallTemplate>> generate_calls();

// `tree` has the type of each object, by path.
[[nodiscard]] Call instantiate_call(const CallTemplate& call_template, const Listing& tree);

}  // namespace tetherfs::property_test
