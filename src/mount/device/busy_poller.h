#pragma once

#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Keeps the event loop from sleeping just after a reply, because a system call is a series of
// upcalls, and waking the daemon costs more than answering one. It polls only while it is enabled,
// most recent polls have found an upcall, and the host has an idle processor. It never polls for a
// server. See journal/daemon-polling.md.
class BusyPoller {
 public:
  explicit BusyPoller(runtime::EventLoop& loop) : loop_(loop) {}

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  void record_reply();
  void record_upcall();
  [[nodiscard]] runtime::MonotonicTime get_last_upcall_time() const { return last_upcall_time_; }
  // Returns whether a poll has started since the last upcall.
  [[nodiscard]] bool has_poll() const { return has_poll_; }

 private:
  runtime::EventLoop& loop_;
  runtime::MonotonicTime deadline_;
  runtime::MonotonicTime last_upcall_time_;
  bool is_enabled_ = false;
  bool has_poll_ = false;
  int score_ = 0;  // Rises with each poll that finds an upcall, and falls with each other.
  unsigned skipped_count_ = 0;
};

}  // namespace tetherfs::mount
