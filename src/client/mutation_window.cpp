#include "client/mutation_window.h"

#include <algorithm>

#include "base/request_limits.h"

namespace tetherfs::client {
namespace {

using runtime::Duration;
using runtime::MonotonicTime;

// Servers refuse a mutation at twice this share of its timeout.
constexpr int kTimeoutPerTargetLatency = 64;
constexpr Duration kMinTargetLatency = std::chrono::milliseconds(25);
// Late mutations use only spare capacity, so they must not build a queue in front of new ones.
constexpr int kLateTargetDivisor = 4;
// Per finished mutation, so the size grows by an eighth or shrinks by a quarter per round trip.
constexpr double kSizeIncrement = 0.125;
constexpr double kSizeDecrement = 0.25;
// Mutations that wait for a lock or a recall must not hold back others. The size therefore doubles
// whenever none has finished in this time.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(100);
constexpr double kMaxSize = kMaxMutationWindow;

}  // namespace

MutationWindow::Slot::Slot(MutationWindow& window, MonotonicTime deadline)
    : window_(window), deadline_(deadline) {
  if (deadline == runtime::kNoDeadline) return;
  const MonotonicTime now = window.loop_.get_monotonic_time();
  target_latency_ = std::max((deadline - now) / kTimeoutPerTargetLatency, kMinTargetLatency);
  if (window.is_full()) {
    late_time_ = rpc::get_late_time(now, deadline);
    queue_key_ = window.waiting_slots_.add_call(*this, now, deadline);
    window.schedule_stall_check();
  } else {
    admit(now);
  }
}

MutationWindow::Slot::~Slot() {
  if (queue_key_) window_.waiting_slots_.remove_call(*queue_key_);
  if (admission_time_) window_.finish_mutation(*this, *admission_time_);
}

Task<bool> MutationWindow::Slot::wait_for_admission() {
  const runtime::Promise<bool>& admission = admission_.emplace(window_.loop_);
  runtime::Timer deadline_timer(window_.loop_);
  deadline_timer.start_at(deadline_, [&admission] { admission.set_value(false); });
  co_return co_await admission.get_future();
}

void MutationWindow::Slot::admit(MonotonicTime now) {
  ++window_.in_flight_count_;
  admission_time_ = now;
  if (admission_) admission_->set_value(true);
}

void MutationWindow::finish_mutation(const Slot& slot, MonotonicTime admission_time) {
  --in_flight_count_;
  has_progress_ = true;
  if (waiting_slots_.is_empty()) return;
  if (loop_.get_monotonic_time() - admission_time > slot.target_latency_) {
    has_seen_congestion_ = true;
    size_ = std::max<double>(size_ - kSizeDecrement, kMinSize);
  } else {
    size_ = std::min(size_ + (has_seen_congestion_ ? kSizeIncrement : 1), kMaxSize);
  }
  admit_waiting_mutations();
}

void MutationWindow::admit_waiting_mutations() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!is_full() && !waiting_slots_.is_empty()) {
    Slot& slot = waiting_slots_.take_next_call(now);
    if (now > slot.late_time_) slot.target_latency_ /= kLateTargetDivisor;
    slot.queue_key_.reset();
    slot.admit(now);
  }
}

void MutationWindow::schedule_stall_check() {
  if (stall_timer_.is_pending()) return;
  has_progress_ = false;
  stall_timer_.start_after(kStallCheckInterval, [this] {
    if (waiting_slots_.is_empty()) return;
    if (!has_progress_) size_ = std::min(2 * static_cast<double>(in_flight_count_), kMaxSize);
    admit_waiting_mutations();
    schedule_stall_check();
  });
}

}  // namespace tetherfs::client
