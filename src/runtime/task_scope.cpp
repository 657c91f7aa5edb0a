#include "runtime/task_scope.h"

#include <exception>
#include <utility>

namespace tetherfs::runtime {

struct TaskScope::RootTask {
  using promise_type = RootPromise;
};

// A node of the scope's doubly linked list for as long as its coroutine frame exists.
struct TaskScope::RootPromise {
  RootPromise(TaskScope& owner, Task<void>& /*task*/) : scope(owner), older(owner.newest_) {
    if (older != nullptr) older->newer = this;
    scope.newest_ = this;
    ++scope.task_count_;
  }

  ~RootPromise() {
    if (older != nullptr) older->newer = newer;
    (newer != nullptr ? newer->older : scope.newest_) = older;
    --scope.task_count_;
  }

  RootTask get_return_object() { return {}; }
  std::suspend_never initial_suspend() noexcept { return {}; }
  std::suspend_never final_suspend() noexcept { return {}; }
  void return_void() {}
  void unhandled_exception() { std::terminate(); }

  TaskScope& scope;
  RootPromise* older;
  RootPromise* newer = nullptr;
};

TaskScope::RootTask TaskScope::run_root(TaskScope& /*scope*/, Task<void> task) { co_await task; }

void TaskScope::spawn(Task<void> task) { run_root(*this, std::move(task)); }

void TaskScope::cancel_all() {
  while (newest_ != nullptr) std::coroutine_handle<RootPromise>::from_promise(*newest_).destroy();
}

}  // namespace tetherfs::runtime
