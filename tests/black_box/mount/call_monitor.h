#pragma once

#include <mutex>
#include <set>
#include <thread>

namespace tetherfs::black_box::mount {

class CallLog;

// Periodically logs the calls that take very long, so that a stalled run shows which call hangs.
// Thread-safe.
class CallMonitor {
 public:
  void add_log(CallLog& log);
  void remove_log(CallLog& log);

 private:
  void monitor_calls(const std::stop_token& stop);

  std::mutex mutex_;
  std::set<CallLog*> logs_;
  std::jthread thread_{[this](const std::stop_token& stop) { monitor_calls(stop); }};
};

}  // namespace tetherfs::black_box::mount
