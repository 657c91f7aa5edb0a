#pragma once

#include "replication/replica.h"
#include "replication/replica_parts.h"
#include "runtime/task_scope.h"

namespace tetherfs::replication {

// Delays a committed entry until the rows that it reads are cached, and loads those of the
// following entries meanwhile.
class EntryPreloader {
 public:
  explicit EntryPreloader(ReplicaParts replica) : replica_(replica) {}

  // Returns false if entry `index`, the next to apply, must wait. The replica's output is then
  // scheduled when the wait ends.
  [[nodiscard]] bool prepare_entry(StateMachine& state_machine, LogIndex index);
  // The same for an entry whose `effects` are applied.
  [[nodiscard]] bool prepare_effects(StateMachine& state_machine, LogIndex index,
                                     std::string_view effects);
  [[nodiscard]] bool is_waiting() const { return wait_.get_task_count() > 0; }
  void cancel() { wait_.cancel_all(); }

 private:
  void announce_entries(StateMachine& state_machine, LogIndex first_index);
  [[nodiscard]] bool preload_entry(StateMachine& state_machine, LogIndex index) const;
  Task<void> wait_for_rows() const;

  ReplicaParts replica_;
  LogIndex announced_index_ = 0;
  LogIndex next_prepared_index_ = 0;
  int wait_count_ = 0;  // For the next entry.
  runtime::TaskScope wait_;
};

}  // namespace tetherfs::replication
