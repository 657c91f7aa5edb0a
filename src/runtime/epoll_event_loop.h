#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/units.h"
#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"
#include "runtime/net/response_pacer.h"
#include "runtime/timer_queue.h"

namespace tetherfs::runtime {

class DescriptorWatcher;

// The real event loop. Before it runs and after it has finished, the owner's thread may call every
// method, so objects can be built on it and destroyed without posting.
//
// An iteration makes one epoll_wait, and then runs the callbacks of ready descriptors, posted
// callbacks, expired timers and deferred callbacks, in that order. Descriptors of low priority
// follow the others, and share one time slice. Those that it does not reach come first in the next.
//
// An exception that escapes a callback is logged, and the process exits with status 1.
class EpollEventLoop final : public EventLoop {
 public:
  EpollEventLoop();
  EpollEventLoop(const EpollEventLoop&) = delete;
  EpollEventLoop& operator=(const EpollEventLoop&) = delete;
  // Stops and joins.
  ~EpollEventLoop() override;

  // Runs the loop on the calling thread until stop. Call either run or start, once.
  void run();
  // Runs the loop on a new thread. The kernel keeps 15 bytes of `thread_name`.
  void start(std::string thread_name);
  // Thread-safe, and allowed in a callback. No callback begins once the loop has seen the request.
  void stop();
  // Waits for the thread of start, if there is one. Must not be called on that thread.
  void join();

  // Runs one iteration, which waits for work until `deadline` at most. For a loop that is not
  // running.
  void run_iteration(MonotonicTime deadline = kNoDeadline);

  // Lets record_response pace the loop. For a loop that has no input but calls and responses.
  void enable_response_pacing() { response_pacer_.emplace(); }

  void post(Callback callback) override;
  void poll_until(MonotonicTime end_time) override { polling_end_time_ = end_time; }
  [[nodiscard]] MonotonicTime get_monotonic_time() const override;
  [[nodiscard]] Timestamp get_wall_time() const override;
  [[nodiscard]] std::uint64_t generate_random() override;
  [[nodiscard]] Duration get_busy_time() const override { return busy_time_; }
  void defer(Callback callback) override;
  void defer_until_idle(Callback callback) override;
  void pace_iterations(Duration interval, MonotonicTime end_time) override;
  void record_response(MonotonicTime now, Duration latency, bool is_sequential) override;
  TimerId add_timer(MonotonicTime expiry, Callback callback) override;
  void cancel_timer(TimerId id) override;

  // Whether the current iteration has run for so long that work of low priority should wait.
  [[nodiscard]] bool has_time_slice_ended() const {
    return get_monotonic_time() >= slice_end_time_;
  }

  // Returns memory that the handlers of all descriptors share, so it stays in the CPU's cache.
  [[nodiscard]] std::span<char> get_read_buffer() const { return *read_buffer_; }

 private:
  friend class DescriptorWatcher;

  // The wait that post has to interrupt.
  enum class WaitState : std::uint8_t { kNone, kPolling, kPacing };
  using ReadBuffer = std::array<char, 128 * kKibibyte>;

  static constexpr std::size_t kMaxEventsPerPoll = 1024;

  void wait_for_pacing_interval();
  // Returns whether the loop has no work. post then wakes it.
  [[nodiscard]] bool prepare_to_sleep(MonotonicTime deadline);
  void poll_descriptors(bool may_sleep);
  void dispatch_events();
  void wake_up() const;
  void run_deferred_callbacks();
  void run_batch(std::vector<Callback>& queue);
  void arm_alarm(MonotonicTime expiry);

  FileDescriptor epoll_;
  FileDescriptor wake_up_event_;
  // Expires no later than the earliest timer. Cancelling a timer leaves it armed, so a timer that
  // does not fire rarely costs a system call.
  FileDescriptor alarm_;
  std::array<epoll_event, kMaxEventsPerPoll> events_{};
  std::span<epoll_event> pending_events_;
  std::unique_ptr<ReadBuffer> read_buffer_ = std::make_unique_for_overwrite<ReadBuffer>();
  std::deque<DescriptorWatcher*> low_priority_queue_;
  MonotonicTime slice_end_time_;
  MonotonicTime last_poll_time_;
  std::optional<ResponsePacer> response_pacer_;
  Duration pacing_interval_{};
  MonotonicTime pacing_end_time_;
  Duration busy_time_{};

  std::mutex post_mutex_;  // Guards the next two members.
  std::vector<Callback> posted_;
  WaitState wait_state_ = WaitState::kNone;
  std::condition_variable callback_posted_;

  std::vector<Callback> received_;  // Taken from `posted_`.
  std::mt19937_64 random_;
  TimerQueue timers_;
  MonotonicTime alarm_expiry_ = kNoDeadline;
  std::vector<Callback> deferred_;
  std::vector<Callback> deferred_until_idle_;
  std::vector<Callback> running_batch_;
  std::atomic<MonotonicTime> polling_end_time_;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace tetherfs::runtime
