#include "runtime/asio_event_loop.h"

#include <pthread.h>

#include <cstdlib>
#include <exception>
#include <utility>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <spdlog/spdlog.h>

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kMaxThreadNameBytes = 15;

// Callbacks that keep deferring further callbacks yield to I/O after this many batches.
constexpr int kMaxBatchesPerDrain = 256;

std::mt19937_64 create_seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct AsioEventLoop::Reactor {
  // Only post and stop come from other threads, so the descriptors need no locks.
  asio::io_context io_context{ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> work{io_context.get_executor()};
  // Expires no later than the earliest timer. Cancelling a timer leaves it armed, so a timer that
  // does not fire rarely costs a system call.
  asio::steady_timer alarm{io_context};
};

AsioEventLoop::AsioEventLoop()
    : reactor_(std::make_unique<Reactor>()), random_(create_seeded_generator()) {
  // Constructs spdlog's static registry now, so that it also outlives a loop with static lifetime.
  spdlog::default_logger_raw();
}

AsioEventLoop::~AsioEventLoop() {
  stop();
  join();
  // Pending callbacks may own sockets and timers, so they are destroyed while the loop is whole.
  std::exchange(deferred_, {});
  std::exchange(deferred_until_idle_, {});
  timers_.clear();
  reactor_.reset();
}

void AsioEventLoop::run() {
  try {
    reactor_->io_context.run();
  } catch (const std::exception& exception) {
    spdlog::critical("stopping the process: {}", exception.what());
    spdlog::default_logger()->flush();
    // Other threads are running, so static destructors must not.
    std::_Exit(EXIT_FAILURE);
  }
}

void AsioEventLoop::start(std::string thread_name) {
  thread_ = std::thread([this, name = std::move(thread_name)] {
    pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameBytes).c_str());
    run();
  });
}

void AsioEventLoop::stop() {
  is_stopped_ = true;
  reactor_->io_context.stop();
}

void AsioEventLoop::join() {
  if (thread_.joinable()) thread_.join();
}

asio::io_context& AsioEventLoop::get_io_context() { return reactor_->io_context; }

void AsioEventLoop::post(Callback callback) {
  // Asio interrupts epoll_wait only if the thread is blocked in it.
  asio::post(reactor_->io_context, std::move(callback));
}

MonotonicTime AsioEventLoop::get_monotonic_time() const { return BootClock::now(); }

Timestamp AsioEventLoop::get_wall_time() const { return std::chrono::system_clock::now(); }

std::uint64_t AsioEventLoop::generate_random() { return random_(); }

void AsioEventLoop::defer(Callback callback) {
  deferred_.push_back(std::move(callback));
  schedule_drain();
}

void AsioEventLoop::defer_until_idle(Callback callback) {
  deferred_until_idle_.push_back(std::move(callback));
  schedule_drain();
}

// Asio queues the drain behind the completions of the latest poll.
void AsioEventLoop::schedule_drain() {
  if (std::exchange(is_drain_scheduled_, true) || is_stopped_) return;
  asio::post(reactor_->io_context, [this] { drain(); });
}

void AsioEventLoop::drain() {
  const auto has_work = [this] { return !deferred_.empty() || !deferred_until_idle_.empty(); };
  for (int batch_count = 0; batch_count < kMaxBatchesPerDrain && has_work(); ++batch_count) {
    run_batch(deferred_.empty() ? deferred_until_idle_ : deferred_);
  }
  is_drain_scheduled_ = false;
  if (has_work()) schedule_drain();
}

void AsioEventLoop::run_batch(std::vector<Callback>& queue) {
  running_batch_.swap(queue);
  for (Callback& callback : running_batch_) {
    if (!is_stopped_) std::exchange(callback, nullptr)();
  }
  running_batch_.clear();
}

TimerId AsioEventLoop::add_timer(MonotonicTime expiry, Callback callback) {
  arm_alarm(expiry);
  return timers_.add(expiry, std::move(callback));
}

void AsioEventLoop::cancel_timer(TimerId id) { timers_.cancel(id); }

void AsioEventLoop::arm_alarm(MonotonicTime expiry) {
  if (expiry >= alarm_expiry_ || is_stopped_) return;
  alarm_expiry_ = expiry;
  const MonotonicTime now = get_monotonic_time();
  reactor_->alarm.expires_after(std::max(expiry, now) - now);
  reactor_->alarm.async_wait([this](std::error_code error) {
    if (!error) run_expired_timers();
  });
}

void AsioEventLoop::run_expired_timers() {
  const MonotonicTime now = get_monotonic_time();
  alarm_expiry_ = MonotonicTime::min();  // Timers that the callbacks add do not arm the alarm.
  while (timers_.get_next_expiry() <= now && !is_stopped_) timers_.take_next()();
  alarm_expiry_ = kNoDeadline;
  arm_alarm(timers_.get_next_expiry());
}

}  // namespace tetherfs::runtime
