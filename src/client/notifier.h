#pragma once

#include <utility>
#include <vector>

#include "runtime/future.h"
#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::client {

// A condition variable for coroutines. Waiters check their condition in a loop.
class Notifier {
 public:
  explicit Notifier(runtime::EventLoop& loop) : loop_(loop) {}

  // Returns false if `deadline` passes before the next notify_all.
  Task<bool> wait(runtime::MonotonicTime deadline = runtime::kNoDeadline) {
    const runtime::Promise<bool> promise = waiters_.emplace_back(loop_);
    runtime::Timer timer(loop_);
    if (deadline != runtime::kNoDeadline) {
      timer.start_at(deadline, [promise] { promise.set_value(false); });
    }
    co_return co_await promise.get_future();
  }

  // The waiters resume in deferred callbacks, so the Notifier may be destroyed first.
  void notify_all() {
    for (const auto& waiter : std::exchange(waiters_, {})) waiter.set_value(true);
  }

 private:
  runtime::EventLoop& loop_;
  std::vector<runtime::Promise<bool>> waiters_;
};

}  // namespace tetherfs::client
