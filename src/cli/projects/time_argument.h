#pragma once

#include <optional>
#include <string>

#include "tetherfs/types.h"

namespace tetherfs::cli {

// Accepts an age such as "90s", "30m", "2h" or "7d", a date with an optional time in the local time
// zone, and an RFC 3339 timestamp.
[[nodiscard]] std::optional<Timestamp> parse_time_argument(const std::string& text);

// Returns RFC 3339 in the local time zone.
[[nodiscard]] std::string format_time(Timestamp time);

}  // namespace tetherfs::cli
