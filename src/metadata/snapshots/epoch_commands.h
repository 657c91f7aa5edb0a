#pragma once

#include <cstdint>

#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// Returns false for a cut that has no effect, because a cut or a deletion has had that id or a
// higher one.
bool apply_epoch_command(PartitionState& state, const proto::EpochCommand& command, LogIndex index);

// As preload_rows.
[[nodiscard]] bool prefetch_merged_cells(const PartitionState& state, std::uint32_t max_cell_count);

// Applies a committed step to the live tree. It is a *late step* of each snapshot that was cut
// after `decision_epoch`, and is also applied to those.
void apply_decided_step(PartitionState& state, const Step& step, ApplyPoint point,
                        std::uint64_t decision_epoch);

// For a forced recovery. An intent that precedes a cut may have lost its resolution, and its home
// partition may have forgotten the commit.
void mark_incomplete_snapshots_damaged(PartitionState& state);

}  // namespace tetherfs::metadata
