#pragma once

#include <string>
#include <utility>

#include "runtime/asio_event_loop.h"

namespace tetherfs::runtime {

// A thread for blocking work. An exception that escapes a callback is logged, and the process exits
// with status 1.
class ThreadExecutor final : public Executor {
 public:
  // Starts the thread.
  explicit ThreadExecutor(std::string thread_name) { loop_.start(std::move(thread_name)); }

  void post(Callback callback) override { loop_.post(std::move(callback)); }

  // Waits for the running callback. Others never run, and post remains safe. Destruction also
  // stops.
  void stop() {
    loop_.stop();
    loop_.join();
  }

 private:
  AsioEventLoop loop_;
};

}  // namespace tetherfs::runtime
