#pragma once

#include <sys/types.h>

#include "mount/fuse.h"
#include "runtime/event_loop.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// Detects that the thread which waits for an upcall has received a fatal signal.
//
// Other signals are ignored, as on a hard NFS mount: EINTR would tell a surviving caller that a
// mutation failed although it may still be applied. The kernel reports only the first signal and
// not its number, so from then on the watcher polls the thread's pending signals.
class KillWatcher {
 public:
  // Destroy the watcher before `request` is answered. `on_kill` runs at most once, from a timer.
  KillWatcher(runtime::EventLoop& loop, fuse_req_t request, runtime::Callback on_kill);
  KillWatcher(const KillWatcher&) = delete;
  KillWatcher& operator=(const KillWatcher&) = delete;
  ~KillWatcher();

 private:
  void schedule_poll();

  fuse_req_t request_;
  runtime::Callback on_kill_;
  runtime::Timer timer_;
};

}  // namespace tetherfs::mount
