#include "client/cache/relay_affinity.h"

#include <algorithm>

namespace tetherfs::client {
namespace {

constexpr runtime::Duration kMaxUnusedTime = std::chrono::minutes(5);
// About the time in which separate renewals cost as much as fetching one grant again.
constexpr runtime::Duration kUnusedTimePerGrant = std::chrono::milliseconds(50);
// They save as many requests as a change costs.
constexpr std::uint64_t kMinCreationCount = 4;

}  // namespace

void RelayAffinity::record_creation_at_relay(runtime::MonotonicTime now) {
  use_time_ = now;
  if (++creation_count_ == kMinCreationCount) min_unused_time_ = kMinUnusedTime;
}

bool RelayAffinity::record_creation_elsewhere(runtime::MonotonicTime now,
                                              std::uint64_t grant_count) {
  constexpr std::uint64_t kMaxInitialGrantCount = 64;
  if (use_time_ == runtime::MonotonicTime::min() && grant_count > kMaxInitialGrantCount)
    use_time_ = now;
  if (now <
      use_time_ + min_unused_time_ + static_cast<std::int64_t>(grant_count) * kUnusedTimePerGrant) {
    return false;
  }
  use_time_ = now;
  creation_count_ = 0;
  min_unused_time_ = std::min(2 * min_unused_time_, kMaxUnusedTime);
  return true;
}

}  // namespace tetherfs::client
