#pragma once

#include <cstddef>
#include <utility>
#include <variant>
#include <vector>

#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace tetherfs::runtime {

namespace detail {

inline Task<void> count_down_after(Task<void> task, std::size_t& remaining_count,
                                   Promise<std::monostate> all_finished) {
  co_await task;
  if (--remaining_count == 0) all_finished.set_value({});
}

template <typename T>
Task<void> store_result(Task<T> task, T& result) {
  result = co_await task;
}

}  // namespace detail

// Runs `tasks` concurrently until all have finished.
inline Task<void> when_all(EventLoop& loop, std::vector<Task<void>> tasks) {
  if (tasks.size() <= 1) {
    if (!tasks.empty()) co_await tasks.front();
    co_return;
  }
  std::size_t remaining_count = tasks.size();
  const Promise<std::monostate> all_finished(loop);
  TaskScope scope;
  for (Task<void>& task : tasks) {
    scope.spawn(detail::count_down_after(std::move(task), remaining_count, all_finished));
  }
  co_await all_finished.get_future();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> when_all(EventLoop& loop, std::vector<Task<T>> tasks) {
  std::vector<T> results(tasks.size());
  std::vector<Task<void>> writers;
  writers.reserve(tasks.size());
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    writers.push_back(detail::store_result(std::move(tasks[index]), results[index]));
  }
  co_await when_all(loop, std::move(writers));
  co_return results;
}

}  // namespace tetherfs::runtime
