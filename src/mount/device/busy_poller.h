#pragma once

#include "runtime/event_loop.h"

namespace tetherfs::mount {

// Keeps the event loop from sleeping just after a reply. A system call is a series of upcalls, and
// waking the daemon costs several times as much as answering one. While no upcall follows within
// the polls, as on a host without a spare processor, it rarely polls. See journal/upcall-cost.md.
//
// It also polls while an upcall waits for a server, if servers have recently answered within such a
// poll.
class BusyPoller {
 public:
  explicit BusyPoller(runtime::EventLoop& loop) : loop_(loop) {}

  void record_reply();
  void record_upcall();
  [[nodiscard]] runtime::MonotonicTime get_last_upcall_time() const { return last_upcall_time_; }

 private:
  void poll();

  runtime::EventLoop& loop_;
  runtime::MonotonicTime deadline_;
  runtime::MonotonicTime last_upcall_time_;
  bool are_servers_fast_ = true;
  bool is_polling_ = false;
  bool has_callback_ = false;
  int score_ = 0;  // Rises with each poll that finds an upcall, and falls with each other.
  unsigned skipped_count_ = 0;
};

}  // namespace tetherfs::mount
