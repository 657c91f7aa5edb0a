#include "mount/cache/attribute_timeouts.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/planted_bug.h"
#include "client/cache/lease_session.h"

namespace tetherfs::mount {
namespace {

using runtime::LeaseTime;

// A timeout ends this long before its lease. That is within the margin in which a use starts the
// renewal, and covers the kernel's rounding to ticks.
constexpr std::chrono::milliseconds kTimeoutMargin{70};
static_assert(kTimeoutMargin < client::kRenewalMargin);

}  // namespace

std::optional<runtime::Duration> AttributeTimeouts::grant_timeout(
    fuse_ino_t node, runtime::MonotonicTime lease_end) {
  const LeaseTime now = LeaseTime::read_clocks(loop_);
  const runtime::Duration lifetime = lease_end - now.monotonic;
  if (lifetime <= kTimeoutMargin) return std::nullopt;
  lower_earliest_end(lease_ends_[node] = now + lifetime);
  if (is_planted(PlantedBug::kLateAttributeTimeouts) || is_planted(PlantedBug::kNoStartDirectories))
    return std::chrono::hours(1);
  return lifetime - kTimeoutMargin;
}

void AttributeTimeouts::invalidate_node(fuse_ino_t node) {
  if (lease_ends_.erase(node) > 0) invalidate_inode_(node);
}

void AttributeTimeouts::invalidate_all() {
  for (const auto& [node, lease_end] : std::exchange(lease_ends_, {})) invalidate_inode_(node);
}

void AttributeTimeouts::invalidate_expired_nodes() {
  if (!earliest_end_) return;
  const LeaseTime now = LeaseTime::read_clocks(loop_);
  if (now.is_before(*earliest_end_)) return;
  earliest_end_.reset();
  absl::erase_if(lease_ends_, [&](const auto& record) {
    const auto& [node, lease_end] = record;
    if (now.is_before(lease_end)) {
      lower_earliest_end(lease_end);
      return false;
    }
    invalidate_inode_(node);
    return true;
  });
}

void AttributeTimeouts::lower_earliest_end(const LeaseTime& lease_end) {
  const LeaseTime earlier = earliest_end_.value_or(lease_end);
  if (!earliest_end_ || lease_end.monotonic < earlier.monotonic)
    timer_.start_at(lease_end.monotonic, [this] { invalidate_expired_nodes(); });
  earliest_end_ = {std::min(earlier.monotonic, lease_end.monotonic),
                   std::min(earlier.wall, lease_end.wall)};
}

}  // namespace tetherfs::mount
