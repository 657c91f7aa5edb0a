#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::runtime {

// Threads of a lower scheduling priority, for long computations. Unlike other executors, the pool
// runs callbacks concurrently, so it suits only users that post their next callback after the
// previous one has run. It handles exceptions as ThreadExecutor does.
class BackgroundPool final : public Executor {
 public:
  BackgroundPool(const std::string& thread_name, std::size_t thread_count);

  void post(Callback callback) override;

  // Waits for the running callbacks. Others never run, and post remains safe.
  void stop();

 private:
  // Returns null after a stop.
  Callback wait_for_callback(const std::stop_token& stop_token);

  std::mutex mutex_;  // Guards `posted_`.
  std::condition_variable_any work_available_;
  std::deque<Callback> posted_;
  std::vector<std::jthread> threads_;
};

}  // namespace tetherfs::runtime
