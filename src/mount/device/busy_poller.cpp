#include "mount/device/busy_poller.h"

#include <algorithm>
#include <utility>

namespace tetherfs::mount {
namespace {

// Outlasts the wake-up of a caller on a halted virtual processor.
constexpr std::chrono::microseconds kPollDuration{80};
constexpr int kMaxScore = 8;
// With a score of 0, one reply of this many starts a poll.
constexpr unsigned kProbeInterval = 16;

}  // namespace

void BusyPoller::record_reply() {
  if (!is_enabled_ || (score_ == 0 && ++skipped_count_ % kProbeInterval != 0)) return;
  has_poll_ = true;
  deadline_ = loop_.get_monotonic_time() + kPollDuration;
  loop_.poll_until(deadline_);
}

void BusyPoller::record_upcall() {
  last_upcall_time_ = loop_.get_monotonic_time();
  if (!std::exchange(has_poll_, false)) return;
  loop_.poll_until(last_upcall_time_);
  score_ = std::clamp(score_ + (last_upcall_time_ <= deadline_ ? 1 : -1), 0, kMaxScore);
}

}  // namespace tetherfs::mount
