#include "runtime/epoll_event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/threads/fork_lock.h"
#include "runtime/threads/processor_load.h"
#include "runtime/threads/thread_main.h"

namespace tetherfs::runtime {
namespace {

// Callbacks that keep deferring further callbacks yield to I/O after this many batches.
constexpr int kMaxBatchesPerIteration = 256;
constexpr Duration kTimeSlice = std::chrono::milliseconds(2);

std::mt19937_64 create_seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

int check_creation(int result) {
  if (result >= 0) return result;
  throw std::system_error(errno, std::generic_category(), "cannot create an event loop");
}

}  // namespace

EpollEventLoop::EpollEventLoop()
    : epoll_(check_creation(epoll_create1(EPOLL_CLOEXEC))),
      wake_up_event_(check_creation(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      alarm_(check_creation(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC))),
      random_(create_seeded_generator()) {
  // They are edge-triggered, so neither has to be read.
  for (const int descriptor : {wake_up_event_.get(), alarm_.get()}) {
    epoll_event event{.events = EPOLLIN | EPOLLET};
    check_creation(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event));
  }
  // Constructs spdlog's static registry now, so that it also outlives a loop with static lifetime.
  spdlog::default_logger_raw();
}

EpollEventLoop::~EpollEventLoop() {
  stop();
  join();
  // Pending callbacks may own sockets and timers, so they are destroyed while the loop is whole.
  do {
    timers_.clear();
    std::exchange(posted_, {});
    std::exchange(deferred_, {});
    std::exchange(deferred_until_idle_, {});
  } while (!posted_.empty() || !deferred_.empty() || !deferred_until_idle_.empty());
}

void EpollEventLoop::run() {
  run_or_exit([this] {
    while (!is_stopped_) run_iteration();
  });
}

void EpollEventLoop::start(std::string thread_name) {
  thread_ = std::thread([this, name = std::move(thread_name)] {
    set_thread_name(name);
    const ForkLock fork_lock;
    run();
  });
}

void EpollEventLoop::stop() {
  is_stopped_ = true;
  wake_up();
}

void EpollEventLoop::join() {
  if (thread_.joinable()) thread_.join();
}

void EpollEventLoop::run_iteration(MonotonicTime deadline) {
  const bool is_paced = last_poll_time_ < pacing_end_time_;
  if (is_paced) wait_for_pacing_interval();
  poll_descriptors(!is_paced && prepare_to_sleep(deadline));
  // A timer that starts from now on fires after the next poll, even if it has no delay.
  const MonotonicTime now = get_monotonic_time();
  {
    const std::scoped_lock lock(post_mutex_);
    wait_state_ = WaitState::kNone;
    received_.swap(posted_);
  }
  last_poll_time_ = now;
  slice_end_time_ = now + kTimeSlice;
  const bool has_work = !pending_events_.empty() || !low_priority_queue_.empty() ||
                        !received_.empty() || timers_.get_next_expiry() <= now ||
                        !deferred_.empty() || !deferred_until_idle_.empty();
  if (!has_work) return;  // Polling is not busy time.
  const std::unique_lock fork_lock = ForkLock::lock_current_thread();
  dispatch_events();
  run_batch(received_);
  while (timers_.get_next_expiry() <= now && !is_stopped_) timers_.take_next()();
  run_deferred_callbacks();
  busy_time_ += get_monotonic_time() - now;
}

// A client's posted callbacks start calls. Delayed, they would no longer look sequential.
void EpollEventLoop::wait_for_pacing_interval() {
  const Duration delay = last_poll_time_ + pacing_interval_ - get_monotonic_time();
  if (delay <= Duration()) return;
  std::unique_lock lock(post_mutex_);
  if (response_pacer_) wait_state_ = WaitState::kPacing;
  callback_posted_.wait_for(lock, delay, [this] { return response_pacer_ && !posted_.empty(); });
}

void EpollEventLoop::dispatch_events() {
  while (!pending_events_.empty() && !is_stopped_) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (auto* watcher = static_cast<DescriptorWatcher*>(event.data.ptr))
      watcher->report_events(event.events);
  }
  // They get a whole slice, however long the other descriptors have taken.
  if (!low_priority_queue_.empty()) slice_end_time_ = get_monotonic_time() + kTimeSlice;
  while (!low_priority_queue_.empty() && !is_stopped_) {
    DescriptorWatcher* const watcher = low_priority_queue_.front();
    low_priority_queue_.pop_front();
    watcher->call_handler();
    if (has_time_slice_ended()) break;
  }
}

bool EpollEventLoop::prepare_to_sleep(MonotonicTime deadline) {
  if (!low_priority_queue_.empty()) return false;
  if (!deferred_.empty() || !deferred_until_idle_.empty()) return false;
  const MonotonicTime now = get_monotonic_time();
  const MonotonicTime expiry = std::min(deadline, timers_.get_next_expiry());
  if (expiry <= now) return false;
  if (now < polling_end_time_.load() && has_idle_processor()) {
    // The kernel may have queued a thread that this one has woken on this processor.
    std::this_thread::yield();
    return false;
  }
  if (alarm_expiry_ <= now) alarm_expiry_ = kNoDeadline;
  if (expiry < alarm_expiry_) arm_alarm(expiry);
  const std::scoped_lock lock(post_mutex_);
  if (posted_.empty()) wait_state_ = WaitState::kPolling;
  return posted_.empty();
}

void EpollEventLoop::poll_descriptors(bool may_sleep) {
  const int event_count =
      epoll_wait(epoll_.get(), events_.data(), kMaxEventsPerPoll, may_sleep ? -1 : 0);
  check(event_count >= 0 || errno == EINTR, "epoll_wait succeeds");
  pending_events_ = std::span(events_).first(std::max(event_count, 0));
}

void EpollEventLoop::arm_alarm(MonotonicTime expiry) {
  alarm_expiry_ = expiry;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(expiry);
  const itimerspec setting{.it_value = {.tv_sec = seconds.time_since_epoch().count(),
                                        .tv_nsec = (expiry - seconds).count()}};
  check(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
        "timerfd_settime succeeds");
}

void EpollEventLoop::post(Callback callback) {
  std::unique_lock lock(post_mutex_);
  posted_.push_back(std::move(callback));
  const WaitState state = std::exchange(wait_state_, WaitState::kNone);
  lock.unlock();
  if (state == WaitState::kPolling) wake_up();
  if (state == WaitState::kPacing) callback_posted_.notify_one();
}

void EpollEventLoop::wake_up() const { eventfd_write(wake_up_event_.get(), 1); }

MonotonicTime EpollEventLoop::get_monotonic_time() const { return BootClock::now(); }

Timestamp EpollEventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

std::uint64_t EpollEventLoop::generate_random() { return random_(); }

void EpollEventLoop::defer(Callback callback) { deferred_.push_back(std::move(callback)); }

void EpollEventLoop::defer_until_idle(Callback callback) {
  deferred_until_idle_.push_back(std::move(callback));
}

void EpollEventLoop::pace_iterations(Duration interval, MonotonicTime end_time) {
  pacing_interval_ = interval;
  pacing_end_time_ = interval > Duration() ? end_time : MonotonicTime();
}

void EpollEventLoop::record_response(MonotonicTime now, Duration latency, bool is_sequential) {
  if (!response_pacer_) return;
  if (const auto interval = response_pacer_->record_response(now, latency, is_sequential)) {
    pace_iterations(*interval, now + 2 * ResponsePacer::kWindowLength);
  }
}

void EpollEventLoop::run_deferred_callbacks() {
  const auto has_work = [this] { return !deferred_.empty() || !deferred_until_idle_.empty(); };
  for (int batch_count = 0; batch_count < kMaxBatchesPerIteration && has_work(); ++batch_count) {
    run_batch(deferred_.empty() ? deferred_until_idle_ : deferred_);
  }
}

void EpollEventLoop::run_batch(std::vector<Callback>& queue) {
  running_batch_.swap(queue);
  for (Callback& callback : running_batch_) {
    if (!is_stopped_) std::exchange(callback, nullptr)();
  }
  running_batch_.clear();
}

TimerId EpollEventLoop::add_timer(MonotonicTime expiry, Callback callback) {
  return timers_.add(expiry, std::move(callback));
}

void EpollEventLoop::cancel_timer(TimerId id) { timers_.cancel(id); }

}  // namespace tetherfs::runtime
