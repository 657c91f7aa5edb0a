#include "rpc/connections/silence_monitor.h"

#include <utility>

namespace tetherfs::rpc {

SilenceMonitor::SilenceMonitor(runtime::EventLoop& loop, runtime::Duration interval,
                               runtime::Callback on_check)
    : loop_(loop), interval_(interval), on_check_(std::move(on_check)), timer_(loop) {}

void SilenceMonitor::start(runtime::MonotonicTime now) {
  if (is_started()) return;
  silence_ = {};
  has_input_ = false;
  schedule_check(now);
}

void SilenceMonitor::schedule_check(runtime::MonotonicTime now) {
  check_time_ = now + interval_;
  timer_.start_at(check_time_, [this] { run_check(); });
}

void SilenceMonitor::run_check() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  // After a stall, input may be waiting unread. Only one check in a row is skipped, so that a loop
  // that is always late still detects silence.
  was_check_skipped_ = !was_check_skipped_ && now - check_time_ > interval_ / 2;
  schedule_check(now);
  if (was_check_skipped_) return;
  silence_ = std::exchange(has_input_, false) ? runtime::Duration() : silence_ + interval_;
  on_check_();
}

}  // namespace tetherfs::rpc
