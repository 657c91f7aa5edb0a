#include "mount/data/worker_pool.h"

#include <algorithm>
#include <memory>
#include <system_error>
#include <tuple>
#include <utility>

#include <asio/post.hpp>
#include <spdlog/spdlog.h>

#include "runtime/threads/processor_load.h"

namespace tetherfs::mount {
namespace {

constexpr std::size_t kUsualThreadCount = 8;
constexpr std::chrono::milliseconds kStallTimeout{20};
// Without polling, the reads of one caller on an idle virtual machine are about 200 µs apart.
constexpr std::chrono::microseconds kMaxBriefInterval{300};
constexpr std::chrono::microseconds kPollDuration{200};

}  // namespace

runtime::Future<int> WorkerPool::start(Function function, runtime::Callback on_finished) {
  ++running_count_;
  add_threads(kUsualThreadCount);
  if (!is_watching_) watch_for_stall();
  const runtime::Promise<int> promise(loop_);
  asio::post(pool_, make_job(std::move(function), promise, std::move(on_finished)));
  return promise.get_future();
}

runtime::Future<int> WorkerPool::start_brief(Function function) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now - std::exchange(last_brief_start_time_, now) > kMaxBriefInterval ||
      is_polling_thread_busy_ || !runtime::has_idle_processor() || !start_polling_thread()) {
    return start(std::move(function));
  }
  ++running_count_;
  is_polling_thread_busy_ = true;
  const runtime::Promise<int> promise(loop_);
  loop_.poll_until(now + kPollDuration);
  polling_thread_->poll_until(now + kPollDuration);
  polling_thread_->post(
      make_job(std::move(function), promise, [this] { is_polling_thread_busy_ = false; }));
  return promise.get_future();
}

Task<bool> WorkerPool::evaluate_predicate(std::function<bool()> predicate,
                                          runtime::Duration timeout) {
  const runtime::Promise<bool> result(loop_);
  runtime::Timer timer(loop_);
  timer.start_after(timeout, [result] { result.set_value(false); });
  const auto is_true = std::make_shared<bool>(false);
  const auto evaluate = [is_true, predicate = std::move(predicate)] {
    *is_true = predicate();
    return 0;
  };
  std::ignore = start(evaluate, [=] { result.set_value(*is_true); });
  co_return co_await result.get_future();
}

Task<void> WorkerPool::wait_until_idle() {
  while (running_count_ > 0) co_await function_returned_.wait();
}

runtime::Callback WorkerPool::make_job(Function function, runtime::Promise<int> promise,
                                       runtime::Callback on_finished) {
  return [this, promise = std::move(promise), function = std::move(function),
          on_finished = std::move(on_finished)]() mutable {
    loop_.post(
        [this, promise, result = function(), on_finished = std::move(on_finished)]() mutable {
          if (on_finished) on_finished();
          --running_count_;
          ++returned_count_;
          promise.set_value(result);
          function_returned_.notify_all();
        });
  };
}

bool WorkerPool::start_polling_thread() {
  try {
    if (!polling_thread_) polling_thread_.emplace("tetherfs-brief");
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

void WorkerPool::add_threads(std::size_t max_thread_count) {
  try {
    while (1 + added_threads_.size() < std::min(running_count_, max_thread_count)) {
      added_threads_.emplace_back([this] { pool_.attach(); });
    }
  } catch (const std::system_error& error) {
    if (failure_log_.try_acquire(loop_.get_monotonic_time())) {
      spdlog::warn("cannot start a worker thread, so its task is queued: {}", error.what());
    }
  }
}

void WorkerPool::watch_for_stall() {
  is_watching_ = running_count_ > 1 + added_threads_.size();
  if (!is_watching_) return;
  stall_timer_.start_after(kStallTimeout, [this, initial_count = returned_count_] {
    if (returned_count_ == initial_count) add_threads(2 * (1 + added_threads_.size()));
    watch_for_stall();
  });
}

}  // namespace tetherfs::mount
