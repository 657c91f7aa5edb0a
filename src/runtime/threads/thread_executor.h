#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// A thread for blocking work. An exception that escapes a callback is logged, and the process exits
// with status 1.
class ThreadExecutor final : public Executor {
 public:
  // Starts the thread.
  explicit ThreadExecutor(std::string thread_name);
  ~ThreadExecutor() override { stop(); }

  void post(Callback callback) override;
  void poll_until(MonotonicTime end_time) override { polling_end_time_ = end_time; }
  void sleep_until_phase(Duration period, Duration offset) override;

  // Waits for the running callback. Others never run, and post remains safe.
  void stop();

 private:
  void run_callbacks();
  void poll_for_callbacks() const;

  std::atomic<MonotonicTime> polling_end_time_;
  std::atomic<bool> has_callbacks_ = false;  // Mirrors `posted_`, for polling without the mutex.
  std::mutex mutex_;                         // Guards `posted_` and changes of `is_stopped_`.
  std::condition_variable work_available_;
  std::vector<Callback> posted_;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace tetherfs::runtime
