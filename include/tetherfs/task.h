#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace tetherfs {

namespace detail {

template <typename T>
class TaskValue {
 public:
  void return_value(T value) { value_.emplace(std::move(value)); }
  T take_value() { return std::move(*value_); }

 private:
  std::optional<T> value_;
};

template <>
class TaskValue<void> {
 public:
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A coroutine that starts when it is awaited and produces one T. Destroying a suspended Task
// cancels it and every Task that it awaits. Reference parameters must outlive the Task.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Coroutine = std::coroutine_handle<promise_type>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Coroutine finished) noexcept {
      return finished.promise().continuation;
    }
  };

  struct promise_type : detail::TaskValue<T> {
    Task get_return_object() { return Task(Coroutine::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { exception = std::current_exception(); }

    std::coroutine_handle<> continuation;
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    coroutine_.promise().continuation = caller;
    return coroutine_;
  }
  T await_resume() {
    promise_type& promise = coroutine_.promise();
    if (promise.exception) std::rethrow_exception(promise.exception);
    return promise.take_value();
  }

 private:
  explicit Task(Coroutine coroutine) : coroutine_(coroutine) {}

  Coroutine coroutine_;
};

}  // namespace tetherfs
