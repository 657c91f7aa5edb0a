#pragma once

#include "tetherfs/task.h"

namespace tetherfs::simulation {

// Drops the result of `task`, which the history has recorded.
template <typename T>
Task<void> discard_result(Task<T> task) {
  static_cast<void>(co_await task);
}

}  // namespace tetherfs::simulation
