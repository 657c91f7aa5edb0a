#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <thread>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <asio/thread_pool.hpp>

#include "runtime/future.h"
#include "runtime/log_throttle.h"
#include "runtime/threads/notifier.h"
#include "runtime/threads/thread_executor.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Runs functions that may block until an upcall is answered. It adds threads while all are blocked,
// so functions that wait for unavailable files do not stop the others.
class WorkerPool {
 public:
  using Function = absl::AnyInvocable<int()>;

  explicit WorkerPool(runtime::EventLoop& loop) : loop_(loop) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { pool_.stop(); }

  // `function` and then, on the event loop, `on_finished` run even if the result is not awaited.
  runtime::Future<int> start(Function function, runtime::Callback on_finished = nullptr);
  // Like `start`, for a function that usually takes microseconds. While such calls follow each
  // other closely, its thread and the event loop poll instead of sleeping. See
  // journal/direct-read-cost.md.
  runtime::Future<int> start_brief(Function function);
  // Runs `predicate` on a worker thread. Returns false after `timeout`.
  Task<bool> evaluate_predicate(std::function<bool()> predicate, runtime::Duration timeout);
  // Await this before upcalls stop being answered, or the destructor may never return.
  Task<void> wait_until_idle();

 private:
  [[nodiscard]] runtime::Callback make_job(Function function, runtime::Promise<int> promise,
                                           runtime::Callback on_finished);
  // Returns false if the thread cannot be started.
  bool start_polling_thread();
  void add_threads(std::size_t max_thread_count);
  void watch_for_stall();

  runtime::EventLoop& loop_;
  std::size_t running_count_ = 0;
  std::uint64_t returned_count_ = 0;
  bool is_watching_ = false;
  runtime::Timer stall_timer_{loop_};
  runtime::LogThrottle failure_log_;
  runtime::Notifier function_returned_{loop_};
  asio::thread_pool pool_{1};
  std::vector<std::jthread> added_threads_;
  runtime::MonotonicTime last_brief_start_time_{};
  bool is_polling_thread_busy_ = false;
  std::optional<runtime::ThreadExecutor> polling_thread_;
};

}  // namespace tetherfs::mount
