#pragma once

#include <optional>

#include "replication/replica.h"
#include "replication/replica_parts.h"
#include "runtime/event_loop.h"

namespace tetherfs::replication {

// Proposes the steps of a group's pending move while its replica leads. It keeps nothing that a
// later leader needs: each step follows from the placement and the newest membership.
//
// In a chunk group, voters change only at an instant when a promoted learner, and a majority of
// the resulting voters, hold every chunk of the whole log. Writes pause briefly to reach it.
class MoveExecutor {
 public:
  explicit MoveExecutor(ReplicaParts replica) : replica_(replica) {}

  [[nodiscard]] bool needs_tick() const;
  // The replica leads, and has applied an entry of its term.
  void tick(StateMachine& state_machine);
  // Proposes the second voter change of a replacement before the next tick, because the loss of one
  // failure domain between the two can cost the majority. Has the precondition of tick.
  void complete_replacement(StateMachine& state_machine);
  void resume_writes(StateMachine& state_machine);

 private:
  static constexpr int kMaxReportRoundsBetweenTicks = 4;

  void attempt_step(StateMachine& state_machine);
  [[nodiscard]] raft::ChunkStatus get_chunk_status(const StateMachine& state_machine,
                                                   ServerId member) const;
  [[nodiscard]] bool is_ready(const StateMachine& state_machine, ServerId member) const;
  [[nodiscard]] bool are_chunks_replicated(const StateMachine& state_machine,
                                           const proto::Membership& next) const;
  void pause_writes(StateMachine& state_machine);

  ReplicaParts replica_;
  int report_round_count_ = 0;  // Of complete_replacement, since the last tick.
  std::optional<runtime::MonotonicTime> pause_end_time_;
  runtime::MonotonicTime next_pause_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::replication
