#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

namespace detail {

template <typename T>
struct FutureState {
  explicit FutureState(EventLoop& event_loop) : loop(event_loop) {}

  EventLoop& loop;
  std::optional<T> value;
  std::coroutine_handle<> waiter;
};

}  // namespace detail

// The awaitable side of a Promise. The awaiting coroutine may be destroyed at any time.
template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(std::shared_ptr<detail::FutureState<T>> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  ~Future() {
    if (state_) state_->waiter = nullptr;
  }

  bool await_ready() const noexcept { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> caller) noexcept { state_->waiter = caller; }
  T await_resume() { return std::move(*state_->value); }

 private:
  std::shared_ptr<detail::FutureState<T>> state_;
};

// Passes one value to one coroutine on the same event loop. Copies share the value.
template <typename T>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<detail::FutureState<T>>(loop)) {}

  // Call at most once.
  Future<T> get_future() const { return Future<T>(state_); }

  // Only the first call has an effect. The waiter resumes in a deferred callback, so the caller is
  // never reentered.
  void set_value(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->loop.defer([state = state_] {
      if (state->waiter) std::exchange(state->waiter, nullptr).resume();
    });
  }

 private:
  std::shared_ptr<detail::FutureState<T>> state_;
};

}  // namespace tetherfs::runtime
