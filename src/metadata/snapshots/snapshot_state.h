#pragma once

#include <cstddef>
#include <cstdint>

#include "metadata/state/epochs/snapshot_store.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// The tables of a partition as the snapshot of epoch `index` shows them. They have no intents. It
// must not be used after a command has added or erased an epoch.
struct SnapshotState {
  SnapshotState(const PartitionState& live_state, std::size_t index)
      : store(live_state.epochs, index),
        state(live_state.partition, store, live_state.parameters, entry_history) {
    state.header.load();
  }

  SnapshotStore store;
  EntryHistory entry_history{{}};
  PartitionState state;
};

// Returns the id of the newest epoch whose cut no intent or staging record precedes, or 0. No late
// step can change that snapshot or an earlier one.
[[nodiscard]] std::uint64_t find_last_complete_id(const PartitionState& state);

// Returns the index of the epoch of snapshot `id`. Error::kSnapshotDamaged means that the partition
// has deleted or lost it, and Error::kOverloaded that it is not complete yet.
Result<std::size_t> find_readable_snapshot(const PartitionState& state, std::uint64_t id);

}  // namespace tetherfs::metadata
