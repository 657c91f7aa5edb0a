#pragma once

#include <cstdint>
#include <functional>

#include "runtime/event_loop.h"
#include "tetherfs/task.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// While it is *active*, another client's write or truncation of the file returns only after this
// client has refreshed its copy of the size. While it is *idle*, the refresh follows within about
// 3 s, as it does for any other change of the content. A watch becomes idle at a change that no use
// has preceded since the previous one, and at a leader change unless it was used recently.
//
// A *gap* is a time in which that may not have held, as before the start and after an election. The
// watch must not outlive the client, and must outlive the Task of confirm_continuity.
class SizeWatch {
 public:
  // Installs the size of `file` or a later one. Only its id, size and content version are set, as
  // the leader has last reported them. With `follows_gap`, it reads the current size instead, and
  // also waits until no call can use an earlier one. Returns false if it has not done so, which
  // counts as a gap.
  using Refresh = std::function<Task<bool>(Attributes file, bool follows_gap)>;

  struct Options {
    std::uint64_t content_version = 0;  // That of the copy. Any other one causes a Refresh.
    // A cache grant on that version stands in for the watch at first, so that a brief one sends no
    // request.
    bool may_use_grant = false;
    // Otherwise no Refresh has `follows_gap`. Such a watch is never idle.
    bool detects_gaps = false;
    bool is_idle = false;  // Requires Feature::kHeartbeats.
  };

  virtual ~SizeWatch() = default;

  // Call once, before the other functions.
  virtual void start(Options options) = 0;
  // Activates an idle watch. Returns whether wait_for_start would return at once.
  virtual bool record_use() = 0;
  // Returns once later changes wait for this client and earlier ones are refreshed, once the leader
  // has refused the watch or it is destroyed, or at `deadline`.
  virtual Task<void> wait_for_start(runtime::MonotonicTime deadline) = 0;
  // Returns true if no gap has followed the last successful Refresh, up to some time after this
  // call. Returns false at `deadline`. Requires Options::detects_gaps.
  virtual Task<bool> confirm_continuity(runtime::MonotonicTime deadline) = 0;
  // A refused watch reports no change.
  [[nodiscard]] virtual bool is_refused() const = 0;
};

}  // namespace tetherfs::client
