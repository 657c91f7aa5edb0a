#pragma once

#include <string>
#include <string_view>

namespace tetherfs::cli {

// Returns a name or path as unambiguous, printable UTF-8. A backslash becomes "\\". Each byte of a
// control character, a bidirectional override or an invalid UTF-8 sequence becomes "\xHH". All
// other bytes are unchanged.
[[nodiscard]] std::string escape_name(std::string_view name);

}  // namespace tetherfs::cli
