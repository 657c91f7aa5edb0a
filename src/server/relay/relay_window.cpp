#include "server/relay/relay_window.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kTargetQueueDelay = std::chrono::milliseconds(20);
// Of all relays together. A leader answers that many within kTargetQueueDelay.
constexpr std::size_t kMinTotalSize = 128;
constexpr std::size_t kMinSize = 2;
// In multiples of the minimum.
constexpr std::size_t kInitialSizeFactor = 8;
constexpr std::size_t kMaxSizeFactor = 128;

}  // namespace

RelayWindow::Slot::~Slot() {
  leave_queue();
  if (window_.admitted_numbers_.erase(number_) > 0) window_.admit_waiters();
}

void RelayWindow::Slot::leave_queue() {
  if (queue_ != nullptr) std::exchange(queue_, nullptr)->erase(position_);
}

Task<bool> RelayWindow::Slot::wait_for_admission(Queue queue, runtime::MonotonicTime start_time,
                                                 runtime::MonotonicTime deadline) {
  if (window_.admitted_numbers_.size() < window_.size_) {
    window_.admit_request(*this);
    co_return true;
  }
  queue_ = &window_.queues_.at(static_cast<std::size_t>(queue));
  position_ = queue_->emplace(start_time, this);
  const runtime::Promise<bool>& admission = admission_.emplace(window_.loop_);
  runtime::Timer deadline_timer(window_.loop_);
  deadline_timer.start_at(deadline, [this, &admission] {
    leave_queue();
    admission.set_value(false);
  });
  co_return co_await admission.get_future();
}

void RelayWindow::reset_size(std::size_t server_count) {
  min_size_ = std::max(kMinTotalSize / std::max<std::size_t>(server_count, 1), kMinSize);
  size_ = kInitialSizeFactor * min_size_;
  min_round_trip_time_ = runtime::Duration::max();
  admit_waiters();
}

void RelayWindow::record_renewal(std::uint64_t last_number, runtime::Duration round_trip_time) {
  min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
  if (round_trip_time - min_round_trip_time_ > kTargetQueueDelay) {
    shrink_size();
  } else if (admitted_numbers_.size() >= size_ || size_ < kInitialSizeFactor * min_size_) {
    size_ = std::min(size_ + min_size_ / kMinSize, kMaxSizeFactor * min_size_);
  }
  admitted_numbers_.erase(admitted_numbers_.begin(), admitted_numbers_.upper_bound(last_number));
  admit_waiters();
}

void RelayWindow::shrink_size() { size_ = std::max(size_ / 2, min_size_); }

void RelayWindow::admit_request(Slot& slot) {
  slot.leave_queue();
  slot.number_ = ++last_number_;
  admitted_numbers_.insert(slot.number_);
  if (slot.admission_) slot.admission_->set_value(true);
}

void RelayWindow::admit_waiters() {
  while (admitted_numbers_.size() < size_ && !(queues_[0].empty() && queues_[1].empty())) {
    const Slot::Waiters& queue = queues_.at(next_queue_index_);
    next_queue_index_ = 1 - next_queue_index_;
    if (!queue.empty()) admit_request(*queue.begin()->second);
  }
}

}  // namespace tetherfs::server
