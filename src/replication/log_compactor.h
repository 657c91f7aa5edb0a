#pragma once

#include <optional>

#include "base/ids.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Discards a group's oldest entries once the store holds their effects durably.
class LogCompactor {
 public:
  explicit LogCompactor(ReplicaParts replica) : replica_(replica) {}

  // Asks for the entries up to `index` to be discarded, as far as they are applied.
  void request_compaction(LogIndex index);
  // Requests a compaction if the log is longer than ReplicationOptions::retained_entry_count
  // allows.
  void enforce_retention();

  [[nodiscard]] bool needs_tick() const;
  void tick();

 private:
  [[nodiscard]] bool is_needed_by_live_member(LogIndex index) const;

  ReplicaParts replica_;
  LogIndex target_index_ = 0;
  std::optional<runtime::MonotonicTime> postponed_since_;
};

}  // namespace tetherfs::replication
