#pragma once

#include "runtime/event_loop.h"
#include "runtime/threads/notifier.h"
#include "runtime/timer.h"
#include "tetherfs/task.h"

namespace tetherfs::mount {

// A shutdown waits for its accepted writes without a timeout. Only an operator can end that wait,
// with a termination signal after the daemon has logged that it is waiting. An earlier signal does
// not count, because systemd sends SIGTERM right after an unmount, and SIGHUP right after SIGTERM.
class ShutdownWait {
 public:
  explicit ShutdownWait(runtime::EventLoop& loop) : warning_timer_(loop), changed_(loop) {}

  // Call for each unmount and each termination signal.
  void start_timer();
  void record_signal();

  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }
  // Cancels `task` if the wait is abandoned.
  Task<void> run_task(Task<void> task);

 private:
  Task<void> run_and_notify(Task<void> task);

  runtime::Timer warning_timer_;
  runtime::Notifier changed_;
  bool is_started_ = false;
  bool has_warned_ = false;
  bool is_abandoned_ = false;
};

}  // namespace tetherfs::mount
