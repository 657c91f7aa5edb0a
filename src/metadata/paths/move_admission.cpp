#include "metadata/paths/move_admission.h"

#include <chrono>

#include <absl/cleanup/cleanup.h>

#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kMaxQueueTime = std::chrono::seconds(1);
// Bounds the time in the queue to about this many durations of a move. With a fixed limit, the
// callers of a closed loop would all collect at the busiest shard.
constexpr std::size_t kMaxQueuedPerAdmitted = 2;

}  // namespace

MoveAdmission::Slot::~Slot() {
  if (!is_acquired_) return;
  --admission_.move_count_;
  admission_.admit_oldest_moves();
}

Task<void> MoveAdmission::Slot::acquire(Priority priority) {
  const runtime::Promise<bool> wakeup(admission_.loop_);
  const auto position = admission_.queue_.emplace(priority, QueuedMove{this, wakeup});
  const absl::Cleanup leave_queue = [&] {
    if (!is_acquired_) admission_.queue_.erase(position);
  };
  admission_.admit_oldest_moves();
  if (is_acquired_) co_return;
  runtime::Timer timeout(admission_.loop_);
  timeout.start_after(kMaxQueueTime, [&] {
    if (!is_acquired_) admission_.admit_move(position);
  });
  co_await wakeup.get_future();
}

void MoveAdmission::admit_move(Queue::iterator position) {
  ++move_count_;
  position->second.slot->is_acquired_ = true;
  position->second.wakeup.set_value(true);
  queue_.erase(position);
}

void MoveAdmission::admit_oldest_moves() {
  while (!queue_.empty() &&
         (move_count_ < max_move_count_ || queue_.size() > kMaxQueuedPerAdmitted * move_count_)) {
    admit_move(queue_.begin());
  }
}

}  // namespace tetherfs::metadata
