#pragma once

#include <string>
#include <string_view>

namespace tetherfs {

// Returns a name or path as unambiguous, printable UTF-8. "\xHH" replaces each byte of a control
// character, a bidirectional override or an invalid sequence, and a backslash that precedes "x".
[[nodiscard]] std::string escape_name(std::string_view name);

}  // namespace tetherfs
