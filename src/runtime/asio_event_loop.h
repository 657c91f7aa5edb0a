#pragma once

#include <atomic>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/timer_queue.h"

namespace asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace asio

namespace tetherfs::runtime {

// The real event loop. Before it runs and after it has finished, the owner's thread may call every
// method, so objects can be built on it and destroyed without posting.
//
// An exception that escapes a callback is logged, and the process exits with status 1.
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();
  AsioEventLoop(const AsioEventLoop&) = delete;
  AsioEventLoop& operator=(const AsioEventLoop&) = delete;
  // Stops and joins.
  ~AsioEventLoop() override;

  // Runs the loop on the calling thread until stop. Call either run or start, once.
  void run();
  // Runs the loop on a new thread. The kernel keeps 15 bytes of `thread_name`.
  void start(std::string thread_name);
  // Thread-safe, and allowed in a callback. No callback begins once the loop has seen the request.
  void stop();
  // Waits for the thread of start, if there is one. Must not be called on that thread.
  void join();

  // For I/O objects that complete on this loop.
  [[nodiscard]] asio::io_context& get_io_context();

  void post(Callback callback) override;
  [[nodiscard]] MonotonicTime get_monotonic_time() const override;
  [[nodiscard]] Timestamp get_wall_time() const override;
  [[nodiscard]] std::uint64_t generate_random() override;
  void defer(Callback callback) override;
  void defer_until_idle(Callback callback) override;
  TimerId add_timer(MonotonicTime expiry, Callback callback) override;
  void cancel_timer(TimerId id) override;

 private:
  struct Reactor;

  void schedule_drain();
  void drain();
  void run_batch(std::vector<Callback>& queue);
  void arm_alarm(MonotonicTime expiry);
  void run_expired_timers();

  std::unique_ptr<Reactor> reactor_;
  std::mt19937_64 random_;
  TimerQueue timers_;
  MonotonicTime alarm_expiry_ = kNoDeadline;
  std::vector<Callback> deferred_;
  std::vector<Callback> deferred_until_idle_;
  std::vector<Callback> running_batch_;
  bool is_drain_scheduled_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace tetherfs::runtime
