#include "cli/projects/time_argument.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include "protocol/conversions.h"

namespace tetherfs::cli {
namespace {

std::optional<absl::Duration> parse_duration(std::string text) {
  constexpr int kHoursPerDay = 24;
  const bool is_in_days =
      text.ends_with('d') && std::ranges::count_if(text, absl::ascii_isalpha) == 1;
  if (is_in_days) text.back() = 'h';
  absl::Duration age;
  if (!absl::ascii_isalpha(text.back()) || !absl::ParseDuration(text, &age)) return std::nullopt;
  return age * (is_in_days ? kHoursPerDay : 1);
}

std::optional<absl::Time> parse_date(std::string text) {
  std::ranges::replace(text, ' ', 'T');
  for (const char* format :
       {"%E4Y-%m-%d", "%E4Y-%m-%dT%H:%M", "%E4Y-%m-%dT%H:%M:%E*S", "%E4Y-%m-%dT%H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, absl::LocalTimeZone(), &time, nullptr)) return time;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Timestamp> parse_time_argument(const std::string& text) {
  if (text.empty() || !absl::ascii_isdigit(text.front())) return std::nullopt;
  const std::optional<absl::Duration> age = parse_duration(text);
  const std::optional<absl::Time> time = age ? absl::Now() - *age : parse_date(text);
  if (!time) return std::nullopt;
  return protocol::decode_time(absl::ToUnixNanos(*time));
}

std::optional<std::chrono::milliseconds> parse_duration_argument(const std::string& text) {
  if (text.empty() || !absl::ascii_isdigit(text.front())) return std::nullopt;
  const std::optional<absl::Duration> duration = parse_duration(text);
  if (!duration) return std::nullopt;
  return absl::ToChronoMilliseconds(*duration);
}

std::string format_time(Timestamp time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9S%Ez",
                          absl::FromUnixNanos(protocol::encode_time(time)), absl::LocalTimeZone());
}

}  // namespace tetherfs::cli
