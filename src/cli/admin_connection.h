#pragma once

#include <chrono>
#include <optional>
#include <utility>

#include "client/config.h"
#include "rpc/connections/connection_pool.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/task_scope.h"

namespace tetherfs::cli {

// Connections to the servers of a file system, for one Task on the calling thread.
class AdminConnection {
 public:
  explicit AdminConnection(const client::ClientConfig& config)
      : network(loop, client::load_key(config)),
        pool(loop, network, {.file_system_id = to_underlying(config.file_system)}, kPoolOptions) {}

  // Call at most once.
  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    runtime::TaskScope scope;
    loop.post([&] { scope.spawn(store_result(std::move(task), result)); });
    loop.run();
    return std::move(*result);
  }

  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network;
  rpc::ConnectionPool pool;

 private:
  // Longer than a client's, so that a busy server is not reported as down.
  static constexpr rpc::PoolOptions kPoolOptions{.silence_timeout = std::chrono::seconds(1),
                                                 .close_timeout = std::chrono::seconds(5)};

  template <typename T>
  Task<void> store_result(Task<T> task, std::optional<T>& result) {
    result = co_await task;
    loop.stop();
  }
};

}  // namespace tetherfs::cli
