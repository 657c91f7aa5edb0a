#include "metadata/snapshots/epoch_commands.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/operations/steps.h"
#include "metadata/snapshots/snapshot_state.h"

namespace tetherfs::metadata {

namespace {

// Columns and values.
using Cells = std::vector<std::pair<std::string, std::string>>;

Cells list_cells(const EpochTable& epochs, storage::RowKey row, std::uint64_t first_number,
                 std::size_t max_count) {
  Cells cells;
  epochs.get_store().scan_row(row, NumericColumn(first_number),
                              [&](std::string_view column, std::string_view value) {
                                cells.emplace_back(column, value);
                                return cells.size() < max_count;
                              });
  return cells;
}

// Moves the cells of a deleted epoch to the previous one, or drops them. After each cell, every
// snapshot reads what it has read before, because the marker of an object follows its cells.
class EpochMerger {
 public:
  // No earlier epoch may be deleted.
  EpochMerger(PartitionState& state, std::size_t index)
      : state_(state), epochs_(state.epochs), index_(index) {}

  void merge_cells(std::size_t max_cell_count) {
    const Cells late_cells =
        list_cells(epochs_, epochs_.get_row(kLateStepTable, index_), 0, max_cell_count);
    for (const auto& [column, value] : late_cells)
      epochs_.set_cell(kLateStepTable, index_, column, std::nullopt);
    if (late_cells.size() == max_cell_count) return;

    // A batch starts with the first cell of an object. The newest epoch still gains cells, and
    // those must not stay behind their marker.
    const std::uint64_t first_number = epochs_.get_records()[index_].next_merged_number();
    const Cells cells =
        list_cells(epochs_, epochs_.get_row(kPreservedTable, index_), first_number, max_cell_count);
    for (const auto& [column, value] : cells) {
      merge_cell(column, value);
      if (++cost_ >= max_cell_count)
        return epochs_.set_next_merged_number(index_, read_big_endian(column));
    }
    if (first_number != 0) return epochs_.set_next_merged_number(index_, 0);
    epochs_.erase_epoch(index_);
  }

 private:
  void merge_cell(const std::string& column, const std::string& value) {
    epochs_.set_cell(kPreservedTable, index_, column, std::nullopt);
    if (EpochColumn::is_marker(column) && is_planted(PlantedBug::kMergeDropsMarker)) return;
    if (index_ > 0 && !epochs_.has_marker(index_ - 1, read_big_endian(column))) {
      const std::optional<std::string_view> older = epochs_.find_preserved(index_ - 1, column);
      if (!older || is_planted(PlantedBug::kMergeOverwritesOlderCell)) {
        hit_probe<"snapshot.cell_merged">();
        return epochs_.set_cell(kPreservedTable, index_ - 1, column, value);
      }
      if (is_chunk_reference(column, value) && is_chunk_reference(column, *older))
        add_released_bytes(column, parse_reference(*older), parse_reference(value));
    }
    if (!is_chunk_reference(column, value)) return;
    cost_ += epochs_.get_count();  // The release may read a cell of each epoch.
    state_.chunks.release_preserved_reference(
        ObjectId{parse_reference(value).owner()},
        parse_use_column(EpochColumn::get_object_column(column)));
  }

  static proto::ChunkUseRecord parse_reference(std::string_view epoch_value) {
    return parse_record<proto::ChunkUseRecord>(epoch_value.substr(1));
  }

  void add_released_bytes(std::string_view column, proto::ChunkUseRecord older,
                          const proto::ChunkUseRecord& dropped) {
    older.set_released_bytes(
        std::min(older.released_bytes() + dropped.released_bytes(), older.referenced_bytes()));
    epochs_.set_cell(kPreservedTable, index_ - 1, column,
                     encode_epoch_value(older.SerializeAsString()));
  }

  PartitionState& state_;
  EpochTable& epochs_;
  std::size_t index_;
  std::size_t cost_ = 0;  // In cells.
};

}  // namespace

bool apply_epoch_command(PartitionState& state, const proto::EpochCommand& command,
                         LogIndex index) {
  if (command.has_cut()) {
    if (command.cut() <= state.header->last_snapshot_id()) return false;
    state.header.update([&](proto::PartitionHeader& header) {
      header.set_epoch(command.cut());
      header.set_last_snapshot_id(command.cut());
    });
    state.epochs.append_epoch(command.cut(), index);
  } else if (command.has_remove()) {
    state.header.update([&](proto::PartitionHeader& header) {
      header.set_last_snapshot_id(std::max(header.last_snapshot_id(), command.remove()));
    });
    if (const auto epoch = state.epochs.find_snapshot(command.remove()))
      state.epochs.mark_deleted(*epoch);
  } else if (const auto epoch = state.epochs.find_oldest_deleted()) {
    EpochMerger(state, *epoch).merge_cells(std::max(command.merge_cell_count(), 1U));
  }
  return true;
}

bool prefetch_merged_cells(const PartitionState& state, std::uint32_t max_cell_count) {
  const EpochTable& epochs = state.epochs;
  const std::optional<std::size_t> index = epochs.find_oldest_deleted();
  if (!index) return true;
  const storage::RowKey row = epochs.get_row(kPreservedTable, *index);
  const std::uint64_t first_number = epochs.get_records()[*index].next_merged_number();
  if (!state.store.prefetch_cells(row, NumericColumn(first_number), max_cell_count)) return false;
  bool are_cached = true;
  for (const auto& [column, value] : list_cells(epochs, row, first_number, max_cell_count)) {
    const std::uint64_t number = read_big_endian(column);
    if (*index > 0) {
      const storage::RowKey older_row = epochs.get_row(kPreservedTable, *index - 1);
      are_cached &= state.store.prefetch_cells(older_row, column, 0);
      are_cached &= state.store.prefetch_cells(older_row, EpochColumn(number), 0);
    }
    if (is_chunk_reference(column, value)) {
      are_cached &= state.store.prefetch_cells({kObjectTable, number},
                                               EpochColumn::get_object_column(column), 0);
    }
  }
  return are_cached;
}

void apply_decided_step(PartitionState& state, const Step& step, ApplyPoint point,
                        std::uint64_t decision_epoch) {
  apply_step(state, step, point);
  if (decision_epoch >= state.header->epoch() || is_planted(PlantedBug::kNoLateSteps)) return;
  for (std::size_t index = 0; index < state.epochs.get_count(); ++index) {
    const proto::EpochRecord& epoch = state.epochs.get_records()[index];
    if (epoch.id() <= decision_epoch || epoch.is_deleted()) continue;
    hit_probe<"snapshot.late_step">();
    SnapshotState snapshot(state, index);
    snapshot.store.accept_late_steps(state.epochs);
    apply_step(snapshot.state, step, point);
  }
}

void mark_incomplete_snapshots_damaged(PartitionState& state) {
  const std::uint64_t last_complete_id = find_last_complete_id(state);
  for (std::size_t index = 0; index < state.epochs.get_count(); ++index) {
    if (state.epochs.get_records()[index].id() > last_complete_id) state.epochs.mark_damaged(index);
  }
}

}  // namespace tetherfs::metadata
