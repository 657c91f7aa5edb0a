#pragma once

#include <functional>

#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::client {

// While it exists, another client's write or truncation of the file returns only after this client
// has refreshed its copy of the size. A *gap* is a time in which that may not have held, as before
// the start and after an election. It must not outlive the client.
class SizeWatch {
 public:
  // Reads the file's size and installs it. With `follows_gap`, it also waits until no call can use
  // an earlier size. Returns false if it has not done so, which counts as a gap.
  using Refresh = std::function<Task<bool>(bool follows_gap)>;

  virtual ~SizeWatch() = default;

  // Returns true if no gap has followed the last successful Refresh, up to some time after this
  // call. Returns false at `deadline`. The SizeWatch must outlive the Task.
  virtual Task<bool> confirm_continuity(runtime::MonotonicTime deadline) = 0;
};

}  // namespace tetherfs::client
