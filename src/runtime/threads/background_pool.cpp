#include "runtime/threads/background_pool.h"

#include <unistd.h>

#include <tuple>
#include <utility>

#include "runtime/threads/thread_main.h"

namespace tetherfs::runtime {
namespace {

// Gives a third of the default weight. With less, a preempted thread would hold its locks too long.
constexpr int kNiceIncrement = 5;

}  // namespace

BackgroundPool::BackgroundPool(const std::string& thread_name, std::size_t thread_count) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back([this, thread_name](const std::stop_token& stop_token) {
      set_thread_name(thread_name);
      std::ignore = nice(kNiceIncrement);  // On Linux, it affects only the calling thread.
      run_or_exit([&] {
        while (Callback callback = wait_for_callback(stop_token)) callback();
      });
    });
  }
}

void BackgroundPool::post(Callback callback) {
  {
    const std::scoped_lock lock(mutex_);
    posted_.push_back(std::move(callback));
  }
  work_available_.notify_one();
}

void BackgroundPool::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

Callback BackgroundPool::wait_for_callback(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  work_available_.wait(lock, stop_token, [this] { return !posted_.empty(); });
  if (stop_token.stop_requested()) return nullptr;
  Callback callback = std::move(posted_.front());
  posted_.pop_front();
  return callback;
}

}  // namespace tetherfs::runtime
