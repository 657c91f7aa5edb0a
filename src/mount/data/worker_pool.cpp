#include "mount/data/worker_pool.h"

#include <system_error>
#include <utility>

#include <asio/post.hpp>
#include <spdlog/spdlog.h>

namespace tetherfs::mount {

runtime::Future<int> WorkerPool::start(Function function, runtime::Callback on_finished) {
  if (running_count_++ > added_threads_.size()) {
    try {
      added_threads_.emplace_back([this] { pool_.attach(); });
    } catch (const std::system_error& error) {
      spdlog::warn("cannot start a worker thread, so its task is queued: {}", error.what());
    }
  }
  const runtime::Promise<int> promise(loop_);
  asio::post(pool_, [this, promise, function = std::move(function),
                     on_finished = std::move(on_finished)]() mutable {
    loop_.post(
        [this, promise, result = function(), on_finished = std::move(on_finished)]() mutable {
          if (on_finished) on_finished();
          --running_count_;
          promise.set_value(result);
          function_returned_.notify_all();
        });
  });
  return promise.get_future();
}

Task<void> WorkerPool::wait_until_idle() {
  while (running_count_ > 0) co_await function_returned_.wait();
}

}  // namespace tetherfs::mount
