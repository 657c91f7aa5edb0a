#include "mount/prefetch/name_predictor.h"

#include <algorithm>
#include <charconv>
#include <cstdint>

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxSequenceCount = 4096;

// Removes the decimal number at the start of `text`, and returns it.
std::optional<std::uint64_t> consume_number(std::string_view& text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.begin());
  return number;
}

// Returns nothing unless the two names differ only in one number, which is larger in `name`.
std::optional<std::string> extrapolate_name(std::string_view last_name, std::string_view name) {
  std::size_t prefix_bytes = std::ranges::mismatch(name, last_name).in1 - name.begin();
  while (prefix_bytes > 0 && absl::ascii_isdigit(name[prefix_bytes - 1])) --prefix_bytes;
  std::string_view last_suffix = last_name.substr(prefix_bytes);
  std::string_view suffix = name.substr(prefix_bytes);
  const auto last_number = consume_number(last_suffix);
  const auto number = consume_number(suffix);
  if (!last_number || !number || *number <= *last_number || suffix != last_suffix) {
    return std::nullopt;
  }
  const std::size_t digit_count = name.size() - prefix_bytes - suffix.size();
  return fmt::format("{}{:0{}}{}", name.substr(0, prefix_bytes), *number + (*number - *last_number),
                     digit_count, suffix);
}

}  // namespace

std::optional<std::string> NamePredictor::predict_next_name(pid_t thread, ObjectId directory,
                                                            std::string_view name) {
  if (sequences_.size() == kMaxSequenceCount) sequences_.clear();
  Sequence& sequence = sequences_[{thread, directory}];
  const bool was_predicted = sequence.next_name == name;
  sequence = {std::string(name), extrapolate_name(sequence.last_name, name)};
  return was_predicted ? sequence.next_name : std::nullopt;
}

}  // namespace tetherfs::mount
