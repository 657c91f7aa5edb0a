#include "mount/device/busy_poller.h"

#include <algorithm>
#include <utility>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::microseconds kPollDuration{100};
constexpr std::chrono::microseconds kResponsePollDuration{1500};
constexpr int kMaxScore = 8;
// With a score of 0, one reply of this many starts a poll.
constexpr unsigned kProbeInterval = 16;

}  // namespace

void BusyPoller::record_reply() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (const runtime::Duration delay = now - last_upcall_time_; delay > kPollDuration) {
    are_servers_fast_ = delay < kResponsePollDuration;
  }
  loop_.poll_until(now);
  if (score_ == 0 && ++skipped_count_ % kProbeInterval != 0) return;
  is_polling_ = true;
  deadline_ = now + kPollDuration;
  if (!has_callback_) poll();
}

void BusyPoller::record_upcall() {
  last_upcall_time_ = loop_.get_monotonic_time();
  if (are_servers_fast_) loop_.poll_until(last_upcall_time_ + kResponsePollDuration);
  if (std::exchange(is_polling_, false)) score_ = std::min(score_ + 1, kMaxScore);
}

// The loop polls its descriptors without waiting while it has a posted callback.
void BusyPoller::poll() {
  if (is_polling_ && loop_.get_monotonic_time() >= deadline_) {
    is_polling_ = false;
    score_ = std::max(score_ - 1, 0);
  }
  has_callback_ = is_polling_;
  if (is_polling_) loop_.post([this] { poll(); });
}

}  // namespace tetherfs::mount
