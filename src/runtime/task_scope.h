#pragma once

#include <coroutine>
#include <cstddef>

#include "tetherfs/task.h"

namespace tetherfs::runtime {

// Owns concurrently running tasks and cancels those that remain when it is destroyed. Declare it
// after the members that its tasks use. An exception that escapes a task terminates the process.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` until its first suspension, then returns.
  void spawn(Task<void> task);

  // Must not be called from a task of this scope.
  void cancel_all();

  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

 private:
  struct RootTask;
  struct RootPromise;

  static RootTask run_root(TaskScope& scope, Task<void> task);

  RootPromise* newest_ = nullptr;
  std::size_t task_count_ = 0;
};

}  // namespace tetherfs::runtime
