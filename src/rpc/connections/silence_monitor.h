#pragma once

#include "runtime/event_loop.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {

// Measures for how long a connection has been silent. It counts periodic checks instead of elapsed
// time, so a stall of the local event loop is not taken for silence of the peer.
class SilenceMonitor {
 public:
  // `on_check` runs once per `interval` while the monitor is started. It may stop the monitor.
  SilenceMonitor(runtime::EventLoop& loop, runtime::Duration interval, runtime::Callback on_check);

  // Does nothing if the monitor is started.
  void start(runtime::MonotonicTime now);
  void stop() { timer_.cancel(); }
  // Applies from the next check that is scheduled.
  void set_interval(runtime::Duration interval) { interval_ = interval; }
  void record_input() { has_input_ = true; }

  [[nodiscard]] bool is_started() const { return timer_.is_pending(); }
  [[nodiscard]] runtime::Duration get_interval() const { return interval_; }
  // A sum of intervals, as of the latest check.
  [[nodiscard]] runtime::Duration get_silence() const { return silence_; }

 private:
  void schedule_check(runtime::MonotonicTime now);
  void run_check();

  runtime::EventLoop& loop_;
  runtime::Duration interval_;
  runtime::Callback on_check_;
  runtime::Timer timer_;
  runtime::MonotonicTime check_time_;
  runtime::Duration silence_{};
  bool has_input_ = false;
  bool was_check_skipped_ = false;
};

}  // namespace tetherfs::rpc
