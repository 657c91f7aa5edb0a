#include "black_box/mount/call_monitor.h"

#include <condition_variable>

#include "black_box/mount/call_log.h"

namespace tetherfs::black_box::mount {

void CallMonitor::add_log(CallLog& log) {
  const std::scoped_lock lock(mutex_);
  logs_.insert(&log);
}

void CallMonitor::remove_log(CallLog& log) {
  const std::scoped_lock lock(mutex_);
  logs_.erase(&log);
}

void CallMonitor::monitor_calls(const std::stop_token& stop) {
  constexpr std::chrono::seconds kSlowCallDuration{20};
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    std::condition_variable_any().wait_for(lock, stop, kSlowCallDuration, [] { return false; });
    for (CallLog* log : logs_) log->warn_of_slow_calls(get_wall_time() - kSlowCallDuration);
  }
}

}  // namespace tetherfs::black_box::mount
