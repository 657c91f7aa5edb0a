#pragma once

#include <optional>
#include <string>

#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include "base/escape.h"
#include "tetherfs/types.h"

namespace tetherfs::cli {

// Accepts an age such as "90s", "30m", "2h" or "7d", a date with an optional time in the local time
// zone, and an RFC 3339 timestamp.
[[nodiscard]] std::optional<Timestamp> parse_time_argument(const std::string& text);

// Adds an option whose value parse_time_argument reads.
template <typename Time>
CLI::Option* add_time_option(CLI::App& command, const std::string& name, Time& time,
                             const std::string& description) {
  const auto parse_time = [name, &time](const std::string& text) {
    const std::optional<Timestamp> parsed = parse_time_argument(text);
    if (!parsed) {
      throw CLI::ValidationError(
          name,
          fmt::format(
              R"(expected an age such as 30m, 2h or 7d, or a time such as 2027-01-09T14:30, got "{}")",
              escape_name(text)));
    }
    time = *parsed;
  };
  return command.add_option_function<std::string>(name, parse_time, description)->type_name("TIME");
}

// Accepts a duration such as "90s", "30m", "2h" or "7d".
[[nodiscard]] std::optional<std::chrono::milliseconds> parse_duration_argument(
    const std::string& text);

// Returns RFC 3339 in the local time zone.
[[nodiscard]] std::string format_time(Timestamp time);

}  // namespace tetherfs::cli
