#pragma once

#include <optional>

#include "mount/takeover/child_process.h"
#include "mount/takeover/connection.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/timer.h"

namespace tetherfs::mount {

// A daemon's side of its reaper: starts it, makes it responsible for the connection, and replaces
// it if it dies. Also counts the daemon's crashes. A process has at most one. See reaper.h.
class ReaperMonitor {
 public:
  // A successor refuses to start after this many crashes, each within a minute of its daemon's
  // start.
  static constexpr int kMaxCrashCount = 3;

  // Call on the thread of `loop`. `on_replacement` must end the process soon, without running a
  // destructor. Throws std::system_error.
  ReaperMonitor(runtime::EpollEventLoop& loop, const Connection& connection,
                runtime::Callback on_replacement);
  ReaperMonitor(const ReaperMonitor&) = delete;
  ReaperMonitor& operator=(const ReaperMonitor&) = delete;
  // Kills the reaper.
  ~ReaperMonitor();

 private:
  void start_reaper();
  void restart_reaper();
  void handle_input();

  runtime::EpollEventLoop& loop_;
  const Connection& connection_;
  runtime::Callback on_replacement_;
  ChildProcess reaper_;  // Its id is 0 while there is none.
  runtime::MonotonicTime start_time_;
  std::optional<runtime::DescriptorWatcher> watcher_;
  runtime::Timer restart_timer_{loop_};
  runtime::Timer crash_count_timer_{loop_};
};

}  // namespace tetherfs::mount
