#pragma once

#include <optional>
#include <span>

#include "base/ids.h"
#include "protocol/raft.pb.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// A leadership that a shard could hand over.
struct LeadershipMove {
  GroupId group{};
  double request_share = 0;  // Of all groups that the shard leads.
  ServerId target{};
  proto::LoopLoad target_load;
};

// Returns whether `move`, which returns a group to its preferred leader, would make that busier
// than the shard with `own_load`, and nearly overload it. The group then stays where it is.
[[nodiscard]] bool overloads_target(const proto::LoopLoad& own_load, const LeadershipMove& move);
// Returns whether several returns like `move` at once could overload the preferred leader.
[[nodiscard]] bool needs_reservation(const LeadershipMove& move);

// Decides when an overloaded shard hands over one of its groups. A move must leave its target well
// below the utilization that the shard had, so the reverse move never qualifies, and a group that
// would saturate any loop stays. The shard then needs a *reservation*, of which the target grants
// one at a time, so that several shards do not choose it by the same outdated load.
// See journal/load-balancing.md.
class LoadBalancer {
 public:
  // Call after each sample. Returns whether the shard has been overloaded for long enough to move.
  [[nodiscard]] bool record_load(const proto::LoopLoad& load, runtime::MonotonicTime now);
  // The next move waits until the load reflects this one.
  void record_move(runtime::MonotonicTime now);

  // Returns the element that leaves the lowest maximum of the two utilizations, or null.
  [[nodiscard]] static const LeadershipMove* choose_move(const proto::LoopLoad& own_load,
                                                         std::span<const LeadershipMove> moves);

 private:
  std::optional<runtime::MonotonicTime> next_move_time_;  // Empty unless the shard is overloaded.
};

}  // namespace tetherfs::replication
