#pragma once

#include <chrono>

#include "protocol/session.h"
#include "runtime/event_loop.h"

namespace tetherfs::server {

// Tells a polling thread when to store ServerRuntime::last_run_time.
class RunTimer {
 public:
  explicit RunTimer(runtime::MonotonicTime now) : poll_time_(now) { restart_timer(now); }

  // Returns true once per tick, after protocol::kLapseTimeout without a pause between two calls.
  [[nodiscard]] bool poll_timer(runtime::MonotonicTime now) {
    if (now - poll_time_ > kMinPauseDuration) restart_timer(now);
    poll_time_ = now;
    if (now < due_time_) return false;
    due_time_ = now + protocol::kTickInterval;
    return true;
  }

 private:
  static constexpr std::chrono::seconds kMinPauseDuration{1};

  void restart_timer(runtime::MonotonicTime now) { due_time_ = now + protocol::kLapseTimeout; }

  runtime::MonotonicTime poll_time_;
  runtime::MonotonicTime due_time_;
};

}  // namespace tetherfs::server
