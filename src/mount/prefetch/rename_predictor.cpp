#include "mount/prefetch/rename_predictor.h"

#include <algorithm>
#include <utility>

namespace tetherfs::mount {
namespace {

constexpr std::size_t kMaxPatternCount = 4096;
constexpr std::size_t kPredictionsPerRename = 2;
constexpr std::size_t kMaxRemainingPredictionCount = 64;

// Returns the longest substring of `name` that `other_name` contains.
std::string_view find_common_substring(std::string_view name, std::string_view other_name) {
  std::string_view longest = name.substr(0, 0);
  for (std::size_t offset = 0; offset + longest.size() < name.size();) {
    const std::string_view candidate = name.substr(offset, longest.size() + 1);
    if (other_name.find(candidate) != std::string_view::npos) {
      longest = candidate;
    } else {
      ++offset;
    }
  }
  return longest;
}

}  // namespace

void RenamePredictor::record_rename(const client::EntryOperand& source,
                                    const client::EntryOperand& target) {
  if (patterns_.size() == kMaxPatternCount) patterns_.clear();
  Pattern& pattern = patterns_[source.directory];
  if (pattern.target_directory != target.directory ||
      pattern.make_target_name(source.name) != target.name) {
    pattern = derive_pattern(source.name, target);
    return;
  }
  pattern.remaining_prediction_count = std::min(
      pattern.remaining_prediction_count + kPredictionsPerRename, kMaxRemainingPredictionCount);
}

std::optional<client::EntryOperand> RenamePredictor::predict_target(ObjectId directory,
                                                                    std::string_view name) {
  const auto entry = patterns_.find(directory);
  if (entry == patterns_.end() || entry->second.remaining_prediction_count == 0)
    return std::nullopt;
  Pattern& pattern = entry->second;
  auto target_name = pattern.make_target_name(name);
  if (!target_name) return std::nullopt;
  --pattern.remaining_prediction_count;
  return client::EntryOperand{pattern.target_directory, std::move(*target_name)};
}

std::optional<std::string> RenamePredictor::Pattern::make_target_name(
    std::string_view source_name) const {
  if (source_name.size() < source_prefix_bytes + source_suffix_bytes) return std::nullopt;
  source_name.remove_prefix(source_prefix_bytes);
  source_name.remove_suffix(source_suffix_bytes);
  return target_prefix + std::string(source_name) + target_suffix;
}

RenamePredictor::Pattern RenamePredictor::derive_pattern(std::string_view source_name,
                                                         const client::EntryOperand& target) {
  const std::string_view stem = find_common_substring(source_name, target.name);
  const std::size_t source_offset = source_name.find(stem);
  const std::size_t target_offset = target.name.find(stem);
  return {.source_prefix_bytes = source_offset,
          .source_suffix_bytes = source_name.size() - source_offset - stem.size(),
          .target_directory = target.directory,
          .target_prefix = target.name.substr(0, target_offset),
          .target_suffix = target.name.substr(target_offset + stem.size())};
}

}  // namespace tetherfs::mount
