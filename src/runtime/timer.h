#pragma once

#include <coroutine>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// A one-shot timer that is cancelled on destruction.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any pending callback. `callback` may restart or destroy the timer.
  void start_at(MonotonicTime expiry, Callback callback) {
    cancel();
    callback_ = std::move(callback);
    id_ = loop_.add_timer(expiry, [this] {
      id_.reset();
      std::exchange(callback_, nullptr)();
    });
  }

  void start_after(Duration delay, Callback callback) {
    start_at(loop_.get_monotonic_time() + delay, std::move(callback));
  }

  void cancel() {
    if (!id_) return;
    loop_.cancel_timer(*std::exchange(id_, std::nullopt));
    std::exchange(callback_, nullptr);
  }

  [[nodiscard]] bool is_pending() const { return id_.has_value(); }

 private:
  EventLoop& loop_;
  std::optional<TimerId> id_;
  Callback callback_;  // Kept here, because capturing it would cost an allocation.
};

class [[nodiscard]] SleepAwaiter : public std::suspend_always {
 public:
  SleepAwaiter(EventLoop& loop, Duration delay) : timer_(loop), delay_(delay) {}

  void await_suspend(std::coroutine_handle<> caller) {
    timer_.start_after(delay_, [caller] { caller.resume(); });
  }

 private:
  Timer timer_;
  Duration delay_;
};

inline SleepAwaiter sleep_for(EventLoop& loop, Duration delay) { return {loop, delay}; }

}  // namespace tetherfs::runtime
