#include "metadata/state/epochs/epoch_table.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

namespace {

struct CellUsage {
  std::uint64_t metadata_bytes = 0;
  std::uint64_t chunk_bytes = 0;
};

CellUsage measure_cell(std::string_view column, std::optional<std::string_view> value) {
  if (!value) return {};
  CellUsage usage{.metadata_bytes = column.size() + value->size()};
  if (is_chunk_reference(column, *value)) {
    usage.chunk_bytes = parse_record<proto::ChunkUseRecord>(value->substr(1)).released_bytes();
  }
  return usage;
}

}  // namespace

EpochColumn::EpochColumn(std::uint64_t number, char tag, std::string_view column)
    : bytes_(kPrefixBytes + column.size()) {
  char* end = std::ranges::copy(std::string_view(NumericColumn(number)), bytes_.data()).out;
  *end = tag;
  std::ranges::copy(column, end + 1);
}

std::string encode_epoch_value(std::optional<std::string_view> value) {
  std::string bytes;
  if (value) bytes.append(1, EpochColumn::kCellTag).append(*value);
  return bytes;
}

void EpochTable::load() {
  records_.clear();
  store_.scan_row(kEpochRow, {}, [&](std::string_view /*column*/, std::string_view value) {
    records_.push_back(parse_record<proto::EpochRecord>(value));
    return true;
  });
  snapshot_count_ = std::ranges::count(records_, false, &proto::EpochRecord::is_deleted);
}

std::optional<std::size_t> EpochTable::find_snapshot(std::uint64_t id) const {
  const auto record = std::ranges::find(records_, id, &proto::EpochRecord::id);
  if (record == records_.end() || record->is_deleted()) return std::nullopt;
  return record - records_.begin();
}

std::optional<std::size_t> EpochTable::find_oldest_deleted() const {
  if (snapshot_count_ == records_.size()) return std::nullopt;
  return std::ranges::find_if(records_, &proto::EpochRecord::is_deleted) - records_.begin();
}

proto::TreeSnapshotUsage EpochTable::sum_usage() const {
  proto::TreeSnapshotUsage sum;
  for (const proto::EpochRecord& record : records_) {
    sum.set_metadata_bytes(sum.metadata_bytes() + record.usage().metadata_bytes());
    sum.set_chunk_bytes(sum.chunk_bytes() + record.usage().chunk_bytes());
  }
  return sum;
}

bool EpochTable::has_preserved_value(std::size_t first_index, std::uint64_t number,
                                     std::string_view column) const {
  const EpochColumn epoch_column(number, column);
  for (std::size_t index = first_index; index < records_.size(); ++index) {
    if (!find_preserved(index, epoch_column).value_or("").empty()) return true;
  }
  return false;
}

void EpochTable::set_cell(std::uint8_t table, std::size_t index, std::string_view column,
                          std::optional<std::string_view> value) {
  const storage::RowKey row = get_row(table, index);
  const std::optional<std::string_view> old_value = store_.get(row, column);
  if (!old_value && !value) return;
  const CellUsage old_usage = measure_cell(column, old_value);
  const CellUsage new_usage = measure_cell(column, value);
  proto::TreeSnapshotUsage& usage = *change_record(index).mutable_usage();
  usage.set_metadata_bytes(usage.metadata_bytes() + new_usage.metadata_bytes -
                           old_usage.metadata_bytes);
  usage.set_chunk_bytes(usage.chunk_bytes() + new_usage.chunk_bytes - old_usage.chunk_bytes);
  value ? store_.put(row, column, *value) : store_.erase(row, column);
}

void EpochTable::append_epoch(std::uint64_t id, LogIndex cut_index) {
  records_.emplace_back().set_id(id);
  change_record(records_.size() - 1).set_cut_index(cut_index);
  ++snapshot_count_;
  store_.declare_row_empty({kPreservedTable, id});
  store_.declare_row_empty({kLateStepTable, id});
}

void EpochTable::mark_deleted(std::size_t index) {
  change_record(index).set_is_deleted(true);
  --snapshot_count_;
}

void EpochTable::erase_epoch(std::size_t index) {
  store_.release_row(get_row(kPreservedTable, index));
  store_.release_row(get_row(kLateStepTable, index));
  store_.erase(kEpochRow, NumericColumn(records_[index].id()));
  records_.erase(records_.begin() + static_cast<std::ptrdiff_t>(index));
}

proto::EpochRecord& EpochTable::change_record(std::size_t index) {
  proto::EpochRecord& record = records_[index];
  if (!absl::c_linear_search(changed_ids_, record.id())) changed_ids_.push_back(record.id());
  return record;
}

void EpochTable::put_changed_records() {
  for (const proto::EpochRecord& record : records_) {
    if (absl::c_linear_search(changed_ids_, record.id()))
      put_record(store_, kEpochRow, NumericColumn(record.id()), record);
  }
  changed_ids_.clear();
}

}  // namespace tetherfs::metadata
