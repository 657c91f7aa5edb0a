#include "metadata/identifier_skip.h"

#include <algorithm>
#include <chrono>

#include "base/ids.h"
#include "protocol/conversions.h"
#include "protocol/recovery_epoch.h"

namespace tetherfs::metadata {
namespace {

// An upper bound on the average rate of one partition since its last skip.
constexpr std::uint64_t kMaxSerialsPerMillisecond = 128;
// One skip consumes less than the remaining serials divided by this, however wrong the clock is.
// Initially that is two years' worth.
constexpr std::uint64_t kMaxSkipDivisor = 32;
// Far above the rate of log entries, and 64 bits last for 9,000 years.
constexpr std::uint64_t kLeaseNumbersPerMicrosecond = 64;

}  // namespace

void skip_identifiers_after_recovery(proto::PartitionHeader& header, std::uint64_t epoch) {
  header.set_last_serial(
      std::min(kMaxSerial,
               protocol::skip_lost_values(header.last_serial(), epoch, kMaxSerialsPerMillisecond)));
  header.set_lease_offset(std::max(header.lease_offset(), header.last_serial()));
  if (header.skip_time() != 0) header.set_skip_serial(header.last_serial());
}

// The skip is relative to the previous one, so it also works while the serial is ahead of the
// clock. A clock that went back, and an excessive distance, still give a value that differs between
// any two histories, which a fixed limit would not.
void skip_identifiers_by_time(proto::PartitionHeader& header, Timestamp format_time,
                              Timestamp now) {
  const Timestamp previous_time =
      header.skip_time() == 0 ? format_time : protocol::decode_time(header.skip_time());
  const std::uint64_t elapsed_microseconds =
      std::chrono::abs(now - previous_time) / std::chrono::microseconds(1);
  const std::uint64_t distance_limit = (kMaxSerial - header.skip_serial()) / kMaxSkipDivisor + 1;
  const std::uint64_t distance = elapsed_microseconds * kMaxSerialsPerMillisecond / 1000;
  const std::uint64_t serial =
      std::max(header.last_serial(), header.skip_serial() + distance % distance_limit);

  header.set_skipped_serial_count(header.skipped_serial_count() + serial - header.last_serial());
  header.set_last_serial(serial);
  header.set_skip_serial(serial);
  header.set_skip_time(protocol::encode_time(now));
  header.set_lease_offset(header.lease_offset() +
                          elapsed_microseconds * kLeaseNumbersPerMicrosecond);
}

}  // namespace tetherfs::metadata
