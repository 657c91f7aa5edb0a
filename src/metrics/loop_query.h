#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace tetherfs::metrics {

// Reads a value of an event loop from another thread. A stalled loop holds at most one callback.
template <typename T>
class LoopQuery {
 public:
  // `read_value` runs on `loop`, possibly after this object was destroyed.
  LoopQuery(runtime::Executor& loop, std::function<T()> read_value)
      : loop_(loop), read_value_(std::move(read_value)) {}

  void start_query() {
    // The answer to a query that timed out is outdated once it has arrived.
    if (result_.valid() && result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      return;
    std::packaged_task<T()> task(read_value_);
    result_ = task.get_future();
    loop_.post(std::move(task));
  }

  // Call once after each start_query. Returns nothing if the loop has not answered by `deadline`.
  [[nodiscard]] std::optional<T> wait_for_value(std::chrono::steady_clock::time_point deadline) {
    if (result_.wait_until(deadline) != std::future_status::ready) return std::nullopt;
    return result_.get();
  }

 private:
  runtime::Executor& loop_;
  std::function<T()> read_value_;
  std::future<T> result_;
};

inline constexpr std::chrono::seconds kLoopQueryTimeout{2};

}  // namespace tetherfs::metrics
