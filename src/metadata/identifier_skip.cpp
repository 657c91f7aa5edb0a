#include "metadata/identifier_skip.h"

#include <algorithm>
#include <chrono>

#include "base/ids.h"
#include "base/planted_bug.h"
#include "metadata/state/serial_ranges.h"
#include "protocol/conversions.h"
#include "protocol/history.h"

namespace tetherfs::metadata {
namespace {

// An upper bound on the average rate of one partition since its last skip.
constexpr std::uint64_t kMaxSerialsPerMillisecond = 128;
// 64 bits last for 30 million terms.
constexpr std::uint64_t kMaxRandomLeaseCount = std::uint64_t{1} << 40;
// One skip consumes less than the remaining serials divided by this, however wrong the clock is.
// Initially that is two years' worth.
constexpr std::uint64_t kMaxSkipDivisor = 32;
// Far above the rate of log entries, and 64 bits last for 9,000 years.
constexpr std::uint64_t kLeaseNumbersPerMicrosecond = 64;
// Half a second's worth. It separates most histories whose clocks show the same time.
constexpr std::uint64_t kMaxRandomSerialCount = std::uint64_t{1} << 16;
// Rounding a skip to a number space of this size loses at most 8 seconds' worth.
constexpr unsigned kMaxOrderedNumberBits = 20;
// Clocks that differ by less agree, and no restore is faster.
constexpr runtime::Duration kClockTolerance = std::chrono::seconds(1);
// A remote clock that is further ahead is ignored. This bounds the serials that such clocks
// consume.
constexpr runtime::Duration kMaxRemoteLead = std::chrono::years(1);

// Returns the time since the previous skip, by the clock that has advanced most, and records both
// clocks in `header`.
runtime::Duration advance_skip_times(proto::PartitionHeader& header, Timestamp format_time,
                                     Timestamp now, Timestamp latest_time) {
  const Timestamp previous_time =
      header.skip_time() == 0 ? format_time : protocol::decode_time(header.skip_time());
  Timestamp previous_latest_time =
      std::max(previous_time, protocol::decode_time(header.latest_skip_time()));
  if (previous_latest_time > now + kMaxRemoteLead) previous_latest_time = now;
  header.set_skip_time(protocol::encode_time(now));
  header.set_latest_skip_time(protocol::encode_time(std::max(previous_latest_time, latest_time)));
  return std::max(std::chrono::abs(now - previous_time), latest_time - previous_latest_time);
}

// A narrow number space is used in order, so that its first pass recycles no number.
std::uint64_t round_skip(std::uint64_t serial_count,
                         const proto::FileSystemParameters& parameters) {
  if (parameters.object_number_bits() > kMaxOrderedNumberBits) return serial_count;
  return serial_count - serial_count % (std::uint64_t{1} << parameters.object_number_bits());
}

// The skip is relative to the previous one, so it also works while the serial is ahead of the
// clock. A clock that went back, and an excessive distance, still give a value that differs between
// any two histories, which a fixed limit would not.
void skip_identifiers_by_time(proto::PartitionHeader& header,
                              const proto::FileSystemParameters& parameters, Timestamp now,
                              const proto::IdentifierSkip& skip) {
  const std::uint64_t elapsed_microseconds =
      advance_skip_times(header, protocol::decode_time(parameters.format_time()), now,
                         protocol::decode_time(skip.latest_time())) /
      std::chrono::microseconds(1);
  header.set_lease_offset(header.lease_offset() +
                          elapsed_microseconds * kLeaseNumbersPerMicrosecond);

  const std::uint64_t serial = header.last_serial();
  const std::uint64_t distance_limit = (kMaxSerial - header.skip_serial()) / kMaxSkipDivisor + 1;
  const std::uint64_t distance = elapsed_microseconds * kMaxSerialsPerMillisecond / 1000;
  // The random parts of successive skips do not add up.
  header.set_skip_serial(std::max(serial - std::min(serial, kMaxRandomSerialCount),
                                  header.skip_serial() + distance % distance_limit));
  const std::uint64_t target = header.skip_serial() + skip.random_value() % kMaxRandomSerialCount;
  const std::uint64_t max_serial = std::max(serial, get_range_last_serial(header));
  const std::uint64_t skipped_count =
      round_skip(std::clamp(target, serial, max_serial) - serial, parameters);
  header.set_skipped_serial_count(header.skipped_serial_count() + skipped_count);
  header.set_last_serial(serial + skipped_count);
}

}  // namespace

void skip_identifiers_to_epoch(proto::PartitionHeader& header, std::uint64_t epoch) {
  if (epoch == 0 || header.range_seed() != 0) return;
  const std::uint64_t min_serial =
      header.last_serial() + protocol::kMinEpochSkip * protocol::kSerialsPerEpoch;
  header.set_last_serial(
      std::min(kMaxSerial, std::max(min_serial, epoch * protocol::kSerialsPerEpoch)));
  header.set_lease_offset(std::max(header.lease_offset(), header.last_serial()));
  if (header.skip_time() != 0) header.set_skip_serial(header.last_serial());
}

void apply_identifier_skip(storage::RowStore& store, proto::PartitionHeader& header,
                           const proto::FileSystemParameters& parameters, Timestamp now,
                           const proto::IdentifierSkip& skip) {
  const std::uint64_t seed = skip.range_seed();
  if (seed == 0 || seed == header.range_seed() || is_planted(PlantedBug::kNoSerialRange)) {
    return skip_identifiers_by_time(header, parameters, now, skip);
  }
  advance_skip_times(header, protocol::decode_time(parameters.format_time()), now,
                     protocol::decode_time(skip.latest_time()));
  header.set_lease_offset(header.lease_offset() + seed % kMaxRandomLeaseCount);
  header.set_range_seed(seed);
  const std::uint64_t distance = round_skip(seed >> (64 - kSerialBits), parameters);
  start_serial_range(store, header, (header.last_serial() + 1 + distance) & kMaxSerial);
}

void IdentifierSkipPolicy::enable_serial_range(runtime::EventLoop& loop) {
  while (range_seed_ == 0) range_seed_ = loop.generate_random();
}

void IdentifierSkipPolicy::observe_remote_time(Timestamp time, Timestamp now) {
  if (time > now + kClockTolerance && time <= now + kMaxRemoteLead) {
    remote_time_ = std::max(remote_time_, time);
  }
}

void IdentifierSkipPolicy::add_skip_if_needed(proto::PartitionCommand& command,
                                              const proto::PartitionHeader& header,
                                              runtime::EventLoop& loop) {
  if (!command.has_mutate() && !command.has_prepare()) return;
  const Timestamp now = protocol::decode_time(command.time());
  if (remote_time_ > now + kMaxRemoteLead) remote_time_ = now;
  const Timestamp latest_time = std::max(now, remote_time_);
  if (std::chrono::abs(now - previous_command_time_) > kClockTolerance ||
      latest_time - previous_latest_time_ > kClockTolerance) {
    outdated_skip_time_ = header.skip_time();
    random_value_ = static_cast<std::uint32_t>(loop.generate_random());
  }
  previous_command_time_ = now;
  previous_latest_time_ = latest_time;
  const bool needs_range = range_seed_ != 0 && range_seed_ != header.range_seed();
  if (!needs_range && header.skip_time() != outdated_skip_time_) return;
  if (needs_range) command.mutable_identifier_skip()->set_range_seed(range_seed_);
  command.mutable_identifier_skip()->set_latest_time(protocol::encode_time(latest_time));
  command.mutable_identifier_skip()->set_random_value(random_value_);
}

}  // namespace tetherfs::metadata
