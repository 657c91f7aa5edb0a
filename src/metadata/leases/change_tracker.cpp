#include "metadata/leases/change_tracker.h"

#include <chrono>

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kQuietPeriod = std::chrono::seconds(1);
constexpr std::size_t kMaxRecentChanges = 65536;

}  // namespace

void ChangeTracker::end_change(LeaseItem item) {
  const auto pending = pending_counts_.find(item);
  if (--pending->second == 0) pending_counts_.erase(pending);
}

void ChangeTracker::record_change(LeaseItem item, bool waits_for_recall,
                                  runtime::MonotonicTime now) {
  const auto recent = recent_changes_.find(item);
  if (recent != recent_changes_.end() && recent->second.expiry > now) {
    if (waits_for_recall || recent->second.is_busy) recent->second = {now + kQuietPeriod, true};
  } else if (waits_for_recall && recent_changes_.size() < kMaxRecentChanges) {
    recent_changes_[item] = {now + kQuietPeriod, false};
  }
}

bool ChangeTracker::is_busy(LeaseItem item, runtime::MonotonicTime now) const {
  const auto recent = recent_changes_.find(item);
  return recent != recent_changes_.end() && recent->second.is_busy && recent->second.expiry > now;
}

void ChangeTracker::erase_old_changes(runtime::MonotonicTime now) {
  absl::erase_if(recent_changes_,
                 [now](const auto& recent) { return recent.second.expiry <= now; });
}

}  // namespace tetherfs::metadata
