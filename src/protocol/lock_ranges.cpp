#include "protocol/lock_ranges.h"

#include <algorithm>

namespace tetherfs::protocol {
namespace {

// Appends the bytes [first_byte, last_byte] of `range`, merged into an adjacent range of its mode.
void append_range(LockRanges& ranges, const proto::FileLockRange& range, std::uint64_t first_byte,
                  std::uint64_t last_byte) {
  const bool extends_last = !ranges.empty() && ranges.rbegin()->mode() == range.mode() &&
                            ranges.rbegin()->last_byte() + 1 == first_byte;
  if (!extends_last) {
    *ranges.Add() = range;
    ranges.rbegin()->set_first_byte(first_byte);
  }
  ranges.rbegin()->set_last_byte(last_byte);
}

}  // namespace

LockRanges set_lock_range(const LockRanges& ranges, const proto::FileLockRange& change) {
  LockRanges result;
  for (const auto& range : ranges) {
    if (range.first_byte() >= change.first_byte()) break;
    append_range(result, range, range.first_byte(),
                 std::min(range.last_byte(), change.first_byte() - 1));
  }
  if (change.mode() != proto::FileLockRange::UNLOCKED) {
    append_range(result, change, change.first_byte(), change.last_byte());
  }
  for (const auto& range : ranges) {
    if (range.last_byte() <= change.last_byte()) continue;
    append_range(result, range, std::max(range.first_byte(), change.last_byte() + 1),
                 range.last_byte());
  }
  return result;
}

bool is_lock_conflict(const proto::FileLockRange& held, const proto::FileLockRange& requested) {
  return requested.mode() != proto::FileLockRange::UNLOCKED &&
         (held.mode() == proto::FileLockRange::EXCLUSIVE ||
          requested.mode() == proto::FileLockRange::EXCLUSIVE) &&
         held.first_byte() <= requested.last_byte() && requested.first_byte() <= held.last_byte();
}

}  // namespace tetherfs::protocol
