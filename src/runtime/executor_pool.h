#pragma once

#include <cstddef>
#include <deque>
#include <string_view>
#include <vector>

#include <fmt/core.h>

#include "runtime/threads/thread_executor.h"

namespace tetherfs::runtime {

// Threads for blocking work.
class ExecutorPool {
 public:
  ExecutorPool(std::string_view name, std::size_t thread_count) {
    for (std::size_t index = 0; index < thread_count; ++index) {
      executors_.push_back(&threads_.emplace_back(fmt::format("{}-{}", name, index)));
    }
  }

  [[nodiscard]] const std::vector<Executor*>& get_executors() const { return executors_; }

  void stop_all() {
    for (ThreadExecutor& thread : threads_) thread.stop();
  }

 private:
  std::deque<ThreadExecutor> threads_;
  std::vector<Executor*> executors_;
};

}  // namespace tetherfs::runtime
