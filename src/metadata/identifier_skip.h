// Keeps a partition from issuing the object ids and lease numbers of log entries that it has lost.
// journal/rollback-identifiers.md compares the alternatives.
#pragma once

#include <cstdint>

#include "protocol/partition.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// For a known loss. `epoch` is a result of protocol::get_recovery_epoch.
void skip_identifiers_after_recovery(proto::PartitionHeader& header, std::uint64_t epoch);

// For the start of every term, because a rolled-back disk can make an election lose entries without
// evidence. Advances both counters by the most that any history can have used since the last skip.
void skip_identifiers_by_time(proto::PartitionHeader& header, Timestamp format_time, Timestamp now);

}  // namespace tetherfs::metadata
