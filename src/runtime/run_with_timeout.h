#pragma once

#include <optional>
#include <utility>

#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"
#include "tetherfs/task.h"

namespace tetherfs::runtime {

// Returns the result of `task`, or cancels it after `timeout` and returns nothing.
template <typename T>
Task<std::optional<T>> run_with_timeout(EventLoop& loop, Duration timeout, Task<T> task) {
  std::optional<T> result;
  Notifier task_finished(loop);
  const auto store_result = [](Task<T> source, std::optional<T>& value,
                               Notifier& notifier) -> Task<void> {
    value = co_await std::move(source);
    notifier.notify_all();
  };
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, task_finished));
  if (!result) co_await task_finished.wait(loop.get_monotonic_time() + timeout);
  co_return result;
}

}  // namespace tetherfs::runtime
