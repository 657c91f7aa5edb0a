#include "metadata/snapshots/snapshot_state.h"

#include "base/planted_bug.h"

namespace tetherfs::metadata {

std::uint64_t find_last_complete_id(const PartitionState& state) {
  const LogIndex lowest_intent_index = state.intents.find_lowest_index();
  std::uint64_t id = 0;
  for (const proto::EpochRecord& epoch : state.epochs.get_records()) {
    if (epoch.cut_index() < lowest_intent_index ||
        is_planted(PlantedBug::kCompletionIgnoresIntents)) {
      id = epoch.id();
    }
  }
  return id;
}

Result<std::size_t> find_readable_snapshot(const PartitionState& state, std::uint64_t id) {
  const std::optional<std::size_t> index = state.epochs.find_snapshot(id);
  if (!index || state.epochs.get_records()[*index].is_damaged()) return Error::kSnapshotDamaged;
  if (id > find_last_complete_id(state)) return Error::kOverloaded;
  return *index;
}

}  // namespace tetherfs::metadata
