#include "protocol/history.h"

#include <algorithm>
#include <functional>

#include "base/config_file.h"
#include "base/planted_bug.h"

namespace tetherfs::protocol {
namespace {

constexpr unsigned kRandomIdBits = 48;
// Half of the highest term. About 16,000 recoveries reach it.
constexpr HistoryId kMaxHistoryId = std::uint64_t{1} << 61;
// About 35 years.
constexpr std::chrono::milliseconds kMaxAge(kHistorySpan / 8);
// A recovery consumes up to 2^32 epochs more than the previous one.
constexpr unsigned kIdBitsPerEpoch = 16;

}  // namespace

bool descends_from(const proto::History& history, HistoryId id) {
  return id == kFirstHistoryId || std::ranges::binary_search(history.chain(), id) ||
         is_planted(PlantedBug::kNoAncestryCheck);
}

bool has_discarded(const proto::History& history, HistoryId id) {
  return std::ranges::count(history.discarded_ids(), id) > 0;
}

bool are_siblings(const proto::History& first, const proto::History& second) {
  return !descends_from(first, get_history_id(second)) &&
         !descends_from(second, get_history_id(first));
}

bool is_history_valid(const proto::History& history) {
  return get_history_id(history) < kMaxHistoryId &&
         std::ranges::adjacent_find(history.chain(), std::greater_equal()) == history.chain().end();
}

HistoryId make_history_id(std::uint64_t max_counter, std::uint64_t random_value) {
  if (is_planted(PlantedBug::kNoHistorySpan)) return max_counter + 1 + random_value % kMinEpochSkip;
  return std::min(max_counter, kMaxHistoryId) + kHistorySpan +
         random_value % (std::uint64_t{1} << kRandomIdBits);
}

std::string format_history_id(const proto::FileSystemParameters& parameters, HistoryId id) {
  return format_config_id(id == kFirstHistoryId ? parameters.file_system_id() : id);
}

std::uint64_t advance_recovery_epoch(std::uint64_t epoch, HistoryId id) {
  return std::min(epoch + 1 + (id >> kIdBitsPerEpoch), kMaxRecoveryEpoch);
}

std::chrono::milliseconds get_file_system_age(Timestamp format_time, Timestamp now) {
  return std::clamp(std::chrono::floor<std::chrono::milliseconds>(now - format_time), {}, kMaxAge);
}

}  // namespace tetherfs::protocol
