#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Counts the callbacks of another executor, so that any thread can tell whether it makes progress.
class MonitoredExecutor final : public Executor {
 public:
  explicit MonitoredExecutor(Executor& executor) : executor_(executor) {}

  void post(Callback callback) override {
    ++posted_count_;
    executor_.post([this, callback = std::move(callback)]() mutable {
      callback();
      ++finished_count_;
    });
  }

  void poll_until(MonotonicTime end_time) override { executor_.poll_until(end_time); }
  void sleep_until_phase(Duration period, Duration offset) override {
    executor_.sleep_until_phase(period, offset);
  }

  [[nodiscard]] std::uint64_t get_posted_count() const { return posted_count_; }
  [[nodiscard]] std::uint64_t get_finished_count() const { return finished_count_; }

 private:
  Executor& executor_;
  std::atomic<std::uint64_t> posted_count_ = 0;
  std::atomic<std::uint64_t> finished_count_ = 0;
};

}  // namespace tetherfs::runtime
