// Adds the files with BufferReports of feature version 4 to the writer index, once per partition.
#pragma once

#include "metadata/state/partition_state.h"
#include "tetherfs/task.h"

namespace tetherfs::metadata {

class LeaderTerm;

// Call before the header's feature version rises to `new_version`.
void schedule_report_indexing(proto::PartitionHeader& header, std::uint32_t new_version);
void apply_index_reports(PartitionState& state, const proto::IndexReportsCommand& command);

// Waits for the upgrade, scans the objects in pages, and ends when the index is complete.
Task<void> index_reports(LeaderTerm& term);

}  // namespace tetherfs::metadata
