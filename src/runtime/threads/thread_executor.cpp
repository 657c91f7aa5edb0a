#include "runtime/threads/thread_executor.h"

#include <utility>

#include "runtime/threads/processor_load.h"
#include "runtime/threads/thread_main.h"

namespace tetherfs::runtime {

ThreadExecutor::ThreadExecutor(std::string thread_name)
    : thread_([this, name = std::move(thread_name)] {
        set_thread_name(name);
        run_or_exit([this] { run_callbacks(); });
      }) {}

void ThreadExecutor::post(Callback callback) {
  {
    const std::scoped_lock lock(mutex_);
    posted_.push_back(std::move(callback));
    has_callbacks_ = true;
  }
  work_available_.notify_one();
}

void ThreadExecutor::sleep_until_phase(Duration period, Duration offset) {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  std::this_thread::sleep_for(period - (now - offset) % period);
}

void ThreadExecutor::poll_for_callbacks() const {
  while (!has_callbacks_ && BootClock::now() < polling_end_time_.load() && has_idle_processor()) {
    std::this_thread::yield();
  }
}

void ThreadExecutor::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  work_available_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void ThreadExecutor::run_callbacks() {
  for (std::vector<Callback> batch; !is_stopped_; batch.clear()) {
    poll_for_callbacks();
    {
      std::unique_lock lock(mutex_);
      work_available_.wait(lock, [this] { return is_stopped_ || !posted_.empty(); });
      if (!is_stopped_) batch.swap(posted_);
      has_callbacks_ = false;
    }
    for (Callback& callback : batch) {
      if (!is_stopped_) std::exchange(callback, nullptr)();
    }
  }
}

}  // namespace tetherfs::runtime
