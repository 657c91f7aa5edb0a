#pragma once

#include <cstdint>

#include "mount/fuse.h"
#include "runtime/event_loop.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

enum class CancelOn : std::uint8_t {
  // As on a hard NFS mount: EINTR would tell a surviving caller that a mutation failed although it
  // may still be applied.
  kFatalSignal,
  kAnySignal,
};

// Detects that the thread which waits for an upcall has received a signal that cancels it. The
// kernel reports only the first signal and not its number, so from then on the watcher polls the
// thread's pending signals for a fatal one.
class SignalWatcher {
 public:
  // Destroy the watcher before `request` is answered. `on_cancel` runs at most once, from a timer.
  SignalWatcher(runtime::EventLoop& loop, fuse_req_t request, CancelOn cancel_on,
                runtime::Callback on_cancel);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;
  ~SignalWatcher();

 private:
  void schedule_poll();

  fuse_req_t request_;
  CancelOn cancel_on_;
  runtime::Callback on_cancel_;
  runtime::Timer timer_;
};

}  // namespace tetherfs::mount
