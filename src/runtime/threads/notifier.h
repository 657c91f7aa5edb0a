#pragma once

#include <utility>
#include <vector>

#include "runtime/future.h"
#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::runtime {

// A condition variable for coroutines. Waiters check their condition in a loop.
class Notifier {
 public:
  explicit Notifier(EventLoop& loop) : loop_(loop) {}

  // Returns false if `deadline` passes before the next notify_all.
  Task<bool> wait(MonotonicTime deadline = kNoDeadline) {
    const Promise<bool> promise = waiters_.emplace_back(loop_);
    Timer timer(loop_);
    if (deadline != kNoDeadline) {
      timer.start_at(deadline, [promise] { promise.set_value(false); });
    }
    co_return co_await promise.get_future();
  }

  // Also counts waits that have ended without a notification.
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

  // The waiters resume in deferred callbacks, so the Notifier may be destroyed first.
  void notify_all() {
    for (const auto& waiter : std::exchange(waiters_, {})) waiter.set_value(true);
  }

 private:
  EventLoop& loop_;
  std::vector<Promise<bool>> waiters_;
};

}  // namespace tetherfs::runtime
