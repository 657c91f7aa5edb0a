// A forced recovery discards a suffix of a group's history, and nobody knows how far that suffix
// advanced the group's counters: terms, object serials and map versions. Each counter therefore
// jumps to a value that follows from the age of the file system, the *recovery epoch*. A fixed
// increment would issue the same values again when one backup is restored twice.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "protocol/cluster.pb.h"
#include "protocol/conversions.h"
#include "tetherfs/types.h"

namespace tetherfs::protocol {

// In milliseconds. It protects the counters if the clock is behind.
inline constexpr std::uint64_t kRecoveryMargin = std::uint64_t{1} << 20;
// About 35 years. It leaves half of the serials if the clock is far ahead.
inline constexpr std::uint64_t kMaxClockEpoch = std::uint64_t{1} << 40;
// Only a counter that a server has recorded takes an epoch beyond kMaxClockEpoch. This limit leaves
// the serials of 8.7 years.
inline constexpr std::uint64_t kMaxRecoveryEpoch = std::uint64_t{7} << 38;
// About 8.7 years. After an unmarked rollback to before the first forced recovery, the serials
// follow the clock, and take that long to reach those of the lost history.
inline constexpr std::uint64_t kEpochOffset = std::uint64_t{1} << 38;
// An upper bound on the average rate of one partition since its last skip.
inline constexpr std::uint64_t kMaxSerialsPerMillisecond = 128;

// Returns the milliseconds since `format_time`, limited so that a recovery epoch exceeds it.
[[nodiscard]] inline std::uint64_t get_age_milliseconds(Timestamp format_time, Timestamp now) {
  return std::clamp<std::int64_t>((now - format_time) / std::chrono::milliseconds(1), 0,
                                  kMaxClockEpoch - 2 * kRecoveryMargin);
}

// Returns the milliseconds since the format, plus a constant that exceeds kRecoveryMargin.
[[nodiscard]] inline std::uint64_t get_recovery_epoch(const proto::FileSystemParameters& parameters,
                                                      Timestamp now) {
  return get_age_milliseconds(decode_time(parameters.format_time()), now) + 2 * kRecoveryMargin;
}

// Returns the *serial lead*: the milliseconds by which `serial` exceeds the sum of kEpochOffset and
// `base_epoch`.
[[nodiscard]] constexpr std::uint64_t get_serial_lead(std::uint64_t serial,
                                                      std::uint64_t base_epoch) {
  const std::uint64_t epoch = serial / kMaxSerialsPerMillisecond;
  return epoch - std::min(epoch, kEpochOffset + base_epoch);
}

// Returns the first value of a counter that is paired with a term. If a wrong clock lets a lost
// term be used again, the pairs still differ.
[[nodiscard]] constexpr std::uint64_t make_initial_counter(std::uint64_t random_value) {
  return random_value >> 16;
}

// Returns a value above that of the counter in any lost history in which it increased by at most
// `rate_per_millisecond` on average. `value` is the highest that survived.
[[nodiscard]] constexpr std::uint64_t skip_lost_values(std::uint64_t value, std::uint64_t epoch,
                                                       std::uint64_t rate_per_millisecond = 1) {
  return std::max(value + kRecoveryMargin * rate_per_millisecond, epoch * rate_per_millisecond);
}

}  // namespace tetherfs::protocol
