// Keeps a partition from issuing the object ids and lease numbers of log entries that it has lost.
// journal/serial-ranges.md compares the alternatives.
#pragma once

#include <cstdint>

#include "protocol/cluster.pb.h"
#include "protocol/partition.pb.h"
#include "runtime/event_loop.h"
#include "storage/row_store.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// For a forced recovery before protocol::Feature::kHistoryIds. Does nothing if `epoch` is 0.
void skip_identifiers_to_epoch(proto::PartitionHeader& header, std::uint64_t epoch);

// Applies the skip of a command whose time is `now`. A new `skip.range_seed` selects a random
// serial range and advances the lease numbers at random. Otherwise both counters advance by the
// most that any history can have used since the last skip.
void apply_identifier_skip(storage::RowStore& store, proto::PartitionHeader& header,
                           const proto::FileSystemParameters& parameters, Timestamp now,
                           const proto::IdentifierSkip& skip);

// Decides which commands of one term carry a skip: the first, because the term may follow a loss of
// entries, and the first after a gap in any clock, because a leader whose memory was restored
// continues its term and repeats its random values.
class IdentifierSkipPolicy {
 public:
  // `time` is from the clock of a client or another server, and `now` from the leader's.
  void observe_remote_time(Timestamp time, Timestamp now);
  [[nodiscard]] Timestamp get_remote_time() const { return remote_time_; }

  // Gives the term a serial range of its own, from the next command on.
  void enable_serial_range(runtime::EventLoop& loop);

  // `command` must have its time, and `header` is the applied one.
  void add_skip_if_needed(proto::PartitionCommand& command, const proto::PartitionHeader& header,
                          runtime::EventLoop& loop);

 private:
  Timestamp remote_time_;
  Timestamp previous_command_time_;
  Timestamp previous_latest_time_;
  // Commands repeat the skip while the header has this skip_time, because a proposal can fail.
  std::int64_t outdated_skip_time_ = 0;
  std::uint32_t random_value_ = 0;
  std::uint64_t range_seed_ = 0;  // Commands repeat it until the header has it.
};

}  // namespace tetherfs::metadata
