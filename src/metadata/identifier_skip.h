// Keeps a partition from issuing the object ids and lease numbers of log entries that it has lost.
// journal/rollback-identifiers.md compares the alternatives.
#pragma once

#include <cstdint>

#include "protocol/cluster.pb.h"
#include "protocol/partition.pb.h"
#include "runtime/event_loop.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// For a known loss. `epoch` is that of a ForceRecoveryRequest.
void skip_identifiers_after_recovery(proto::PartitionHeader& header, std::uint64_t epoch);

// For a loss without evidence. Advances both counters by the most that any history can have used
// since the last skip. `now` is the time of the command.
void skip_identifiers_by_time(proto::PartitionHeader& header,
                              const proto::FileSystemParameters& parameters, Timestamp now,
                              const proto::IdentifierSkip& skip);

// Decides which commands of one term carry a skip: the first, because a rolled-back disk can make
// an election lose entries, and the first after a gap in any clock, because a leader whose memory
// was restored continues its term.
class IdentifierSkipPolicy {
 public:
  // `time` is from the clock of a client or another server, and `now` from the leader's.
  void observe_remote_time(Timestamp time, Timestamp now);
  [[nodiscard]] Timestamp get_remote_time() const { return remote_time_; }

  // `command` must have its time, and `applied_skip_time` is the header's skip_time.
  void add_skip_if_needed(proto::PartitionCommand& command, std::int64_t applied_skip_time,
                          runtime::EventLoop& loop);

 private:
  Timestamp remote_time_;
  Timestamp previous_command_time_;
  Timestamp previous_latest_time_;
  // Commands repeat the skip while the header has this skip_time, because a proposal can fail.
  std::int64_t outdated_skip_time_ = 0;
  std::uint32_t random_value_ = 0;
};

}  // namespace tetherfs::metadata
