#include "metadata/state/epochs/preserving_store.h"

#include <algorithm>

#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/state/epochs/snapshot_store.h"
#include "metadata/state/object.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

void PreservingStore::put(storage::RowKey row, std::string_view column, std::string_view value) {
  if (is_preserved(row)) preserve_cell(row, column, value);
  base_.put(row, column, value);
}

void PreservingStore::erase(storage::RowKey row, std::string_view column) {
  if (is_preserved(row)) preserve_cell(row, column, std::nullopt);
  base_.erase(row, column);
}

void PreservingStore::declare_row_empty(storage::RowKey row) {
  if (is_preserved(row))
    epochs_.set_cell(kPreservedTable, get_newest_index(), EpochColumn(row.id), "");
  base_.declare_row_empty(row);
}

// The empty live row replaces the marker, so a short-lived object leaves no cell.
void PreservingStore::release_row(storage::RowKey row) {
  if (is_preserved(row))
    epochs_.set_cell(kPreservedTable, get_newest_index(), EpochColumn(row.id), std::nullopt);
  base_.release_row(row);
}

void PreservingStore::preserve_cell(storage::RowKey row, std::string_view column,
                                    std::optional<std::string_view> new_value) {
  std::size_t index = get_newest_index();
  if (epochs_.has_marker(index, row.id)) return;
  const EpochColumn epoch_column(row.id, column);
  while (index > get_target_index(row) && !epochs_.find_preserved(index, epoch_column)) --index;
  std::string epoch_value;
  if (const auto preserved = epochs_.find_preserved(index, epoch_column)) {
    if (preserved->empty() && !new_value)
      return epochs_.set_cell(kPreservedTable, index, epoch_column, std::nullopt);
    if (!is_chunk_reference(epoch_column, *preserved)) return;
    epoch_value = *preserved;
  } else {
    epoch_value = encode_epoch_value(base_.get(row, column));
    if (epoch_value.empty() && !new_value) return;
  }
  if (is_chunk_reference(epoch_column, epoch_value))
    epoch_value = update_reference(row, epoch_value, new_value);
  epochs_.set_cell(kPreservedTable, index, epoch_column, epoch_value);
}

std::string PreservingStore::update_reference(storage::RowKey row, std::string_view epoch_value,
                                              std::optional<std::string_view> new_value) const {
  auto reference = parse_record<proto::ChunkUseRecord>(epoch_value.substr(1));
  // The reference outlives the record, and the deletion of a chunk must name its owner.
  if (const auto record = base_.get(row, kRecordColumn)) {
    Object owner;
    decode_record(*record, make_object_id(partition_, row.id), number_bits_, owner);
    reference.set_owner(to_underlying(owner.id));
  }
  const std::uint64_t live_bytes =
      new_value ? parse_record<proto::ChunkUseRecord>(*new_value).referenced_bytes() : 0;
  reference.set_released_bytes(reference.referenced_bytes() -
                               std::min(live_bytes, reference.referenced_bytes()));
  return encode_epoch_value(reference.SerializeAsString());
}

void PreservingStore::start_freeing(storage::RowKey row) {
  if (!is_preserved(row)) return;
  if (const std::optional<std::size_t> index = find_last_snapshot_showing(row)) {
    hit_probe<"snapshot.freed_object_preserved">();
    freed_object_ = {row.id, *index};
  } else {
    epochs_.set_cell(kPreservedTable, get_newest_index(), EpochColumn(row.id), "");
  }
}

// Considers only the snapshots whose reads reach the live row.
std::optional<std::size_t> PreservingStore::find_last_snapshot_showing(storage::RowKey row) const {
  const EpochColumn column(row.id, kRecordColumn);
  bool is_shown = is_shown_in_snapshots(base_.get(row, kRecordColumn));
  for (std::size_t index = epochs_.get_count(); index-- > 0;) {
    if (epochs_.has_marker(index, row.id)) break;
    if (const auto preserved = epochs_.find_preserved(index, column))
      is_shown = is_shown_in_snapshots(decode_epoch_value(*preserved));
    if (epochs_.get_records()[index].is_deleted()) continue;
    const auto late = base_.get(epochs_.get_row(kLateStepTable, index), column);
    if (late ? is_shown_in_snapshots(decode_epoch_value(*late)) : is_shown) return index;
    if (is_planted(PlantedBug::kOrphanCheckReadsOnlyNewest)) break;
  }
  return std::nullopt;
}

bool PreservingStore::was_preserved(storage::RowKey row, std::string_view column) const {
  return epochs_.get_count() != 0 &&
         epochs_.has_preserved_value(get_target_index(row), row.id, column);
}

bool PreservingStore::is_in_any_epoch(storage::RowKey row, std::string_view column) const {
  return epochs_.has_preserved_value(0, row.id, column);
}

bool PreservingStore::prefetch_preserved(storage::RowKey row, std::string_view column) const {
  if (!is_preserved(row)) return true;
  const storage::RowKey epoch_row = epochs_.get_row(kPreservedTable, get_newest_index());
  const bool is_marker_cached = base_.prefetch_cells(epoch_row, EpochColumn(row.id), 0);
  return base_.prefetch_cells(epoch_row, EpochColumn(row.id, column), 0) && is_marker_cached;
}

}  // namespace tetherfs::metadata
