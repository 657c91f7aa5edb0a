#include "replication/log/commit_scheduler.h"

#include <chrono>

#include "runtime/period_phase.h"

namespace tetherfs::replication {
namespace {

// If commits are further apart, wake-ups are a small share of their latency. A single caller on a
// mount takes several milliseconds to return to a partition. See journal/mount-mutations.md.
constexpr std::chrono::milliseconds kPollingDuration{10};
constexpr std::size_t kMaxPendingCountForPolling = 8;

}  // namespace

void CommitScheduler::tick(double utilization_percent) {
  policy_.update(loop_.get_monotonic_time(), utilization_percent);
  log_.set_commit_interval(policy_.get_interval());
}

void CommitScheduler::record_proposal(std::size_t pending_count, runtime::MonotonicTime now) {
  const bool continues_series = now < std::exchange(last_proposal_time_, now) + kPollingDuration;
  if (continues_series && pending_count <= kMaxPendingCountForPolling &&
      policy_.permits_polling()) {
    has_polling_request_ = true;
    start_polling();
  }
  const runtime::Duration interval = policy_.get_interval();
  if (interval == runtime::Duration() || is_holding_proposals()) return;
  release_timer_.start_after(
      interval - runtime::get_period_phase(loop_, interval, /*schedule_id=*/0),
      [this] { on_release_(); });
}

void CommitScheduler::start_polling() {
  const runtime::MonotonicTime end_time = loop_.get_monotonic_time() + kPollingDuration;
  loop_.poll_until(end_time);
  log_.poll_until(end_time);
}

}  // namespace tetherfs::replication
