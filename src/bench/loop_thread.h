#pragma once

#include <exception>
#include <future>
#include <utility>

#include "runtime/asio_event_loop.h"
#include "runtime/task_scope.h"
#include "runtime/tcp_network.h"

namespace tetherfs::bench {

// An event loop with a network, which runs tasks for other threads. Build the objects that use the
// loop before start, and destroy them after stop.
class LoopThread {
 public:
  [[nodiscard]] runtime::EventLoop& get_loop() { return loop_; }
  [[nodiscard]] runtime::Network& get_network() { return network_; }

  void start() { loop_.start("bench"); }

  void stop() {
    loop_.stop();
    loop_.join();
    scope_.cancel_all();
  }

  // Thread-safe. The future receives an exception that escapes `task`.
  [[nodiscard]] std::future<void> submit(Task<void> task) {
    std::promise<void> promise;
    std::future<void> future = promise.get_future();
    loop_.post([this, root = fulfill_promise(std::move(task), std::move(promise))]() mutable {
      scope_.spawn(std::move(root));
    });
    return future;
  }

 private:
  static Task<void> fulfill_promise(Task<void> task, std::promise<void> promise) {
    try {
      co_await task;
      promise.set_value();
    } catch (...) {
      promise.set_exception(std::current_exception());
    }
  }

  runtime::AsioEventLoop loop_;
  runtime::TcpNetwork network_{loop_};
  runtime::TaskScope scope_;
};

}  // namespace tetherfs::bench
