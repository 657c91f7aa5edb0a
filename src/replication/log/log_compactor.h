#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "replication/moves/snapshot_sender.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Discards a group's oldest entries once the store holds their effects durably.
class LogCompactor {
 public:
  LogCompactor(ReplicaParts replica, const std::map<ServerId, SnapshotSender>& snapshot_senders)
      : replica_(replica), snapshot_senders_(snapshot_senders) {}

  // Asks for the entries up to `index` to be discarded, as far as they are applied.
  void request_compaction(LogIndex index);
  // Requests a compaction if the log is longer than ReplicationOptions::retained_entry_count
  // allows.
  void enforce_retention();

  void record_reachability_change();

  [[nodiscard]] bool needs_tick() const;
  // Also call while a snapshot is being sent.
  void tick();

 private:
  void extend_catch_up_period(runtime::MonotonicTime now);
  [[nodiscard]] std::optional<LogIndex> find_resume_index(ServerId member) const;
  [[nodiscard]] bool is_needed_by_live_member(LogIndex index) const;
  [[nodiscard]] bool is_needed_by_absent_member(runtime::MonotonicTime now) const;

  ReplicaParts replica_;
  const std::map<ServerId, SnapshotSender>& snapshot_senders_;
  LogIndex target_index_ = 0;
  std::optional<runtime::MonotonicTime> postponed_since_;
  runtime::MonotonicTime retention_end_time_ = runtime::MonotonicTime::min();
  // Until then, the receiver of a snapshot may take the entries that were written during it.
  runtime::MonotonicTime catch_up_end_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::replication
