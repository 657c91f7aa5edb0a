#include "metadata/state/cell_validation.h"

#include "metadata/state/entries/entry_table.h"
#include "metadata/state/epochs/epoch_table.h"
#include "metadata/state/object.h"
#include "metadata/state/session_table.h"
#include "metadata/state/tables.h"
#include "metadata/writers/evicted_hosts.h"
#include "metadata/writers/fence_index.h"
#include "metadata/writers/writer_table.h"
#include "protocol/extent.h"
#include "protocol/partition.pb.h"
#include "storage/cell_validator.h"
#include "storage/effects.h"

namespace tetherfs::metadata {
namespace {

using storage::try_parse_record;

template <typename Record>
bool is_record(std::string_view bytes) {
  return try_parse_record<Record>(bytes).has_value();
}

bool has_numbers(std::string_view bytes, std::size_t number_count) {
  return bytes.size() >= number_count * sizeof(std::uint64_t);
}

bool is_partition_cell_valid(storage::RowKey row, std::string_view column, std::string_view value) {
  switch (row.id) {
    case kHeaderRow.id: {
      const auto header = try_parse_record<proto::PartitionHeader>(value);
      return header && header->format_version() <= kPartitionFormatVersion;
    }
    case kIntentRow.id:
    case kProvisionalCommitRow.id:
      return column.size() == sizeof(LogIndex) && is_record<proto::IntentRecord>(value);
    case kCommitRow.id:
      return is_record<proto::CommitRecord>(value);
    case kOrphanRow.id:
      return has_numbers(column, 2) && is_record<proto::Replacement>(value);
    case kTrimRow.id:
      return has_numbers(column, 1);
    case kWriterIndexRow.id:
    case kFenceIndexRow.id:
      return column.size() == sizeof(ObjectId);
    case kGarbageRow.id:
      return is_record<proto::OwnedChunk>(value);
    case kWindowRow.id:
      return has_numbers(column, 2) && has_numbers(value, 1);
    case kUsageRow.id:
    case kRetagRow.id:
      return column.size() == 2 * sizeof(std::uint64_t) && has_numbers(value, 2);
    case kTrashRow.id:
      return column.size() == 3 * sizeof(std::uint64_t);
    case kUnverifiedRemovalRow.id:
      return has_numbers(column, 2) && is_record<proto::UnverifiedRemoval>(value);
    case kTrashPolicyRow.id:
      return column.size() == sizeof(std::uint64_t) && has_numbers(value, 2);
    case kQuotaRow.id:
      return column.size() == 2 * sizeof(std::uint64_t) && has_numbers(value, 6);
    case kProjectRootRow.id:
    case kHostEpochRow.id:
    case kFencedTermRow.id:
      return has_numbers(column, 1) && has_numbers(value, 1);
    case kSerialRangeRow.id:
      return has_numbers(column, 1) && is_record<proto::SerialRangeRecord>(value);
    case kEpochRow.id: {
      const auto record = try_parse_record<proto::EpochRecord>(value);
      return record && column == std::string_view(NumericColumn(record->id()));
    }
    case kUndoRow.id:
      return is_record<proto::EntryUndoRecord>(value);
    default:
      return true;
  }
}

bool is_extent_valid(std::uint64_t end_offset, std::string_view value) {
  const auto record = try_parse_record<proto::ExtentRecord>(value);
  if (!record) return false;
  const proto::Extent& extent = record->extent();
  return extent.offset() <= end_offset && protocol::get_end_offset(extent) == end_offset &&
         (!extent.has_data() || extent.data().size() == extent.length());
}

bool is_object_cell_valid(std::string_view column, std::string_view value) {
  if (column == kRecordColumn) return is_object_record_valid(value);
  const std::string_view prefix = column.substr(0, 1);
  const std::string_view suffix = column.substr(1);
  if (prefix == kEntryPrefix) return has_numbers(suffix, 1) && is_entry_record_valid(value);
  if (prefix == kExtentPrefix)
    return has_numbers(suffix, 1) && is_extent_valid(read_big_endian(suffix), value);
  if (prefix == kLinkPrefix) return has_numbers(suffix, 1);
  if (prefix == kChunkUsePrefix)
    return has_numbers(suffix, 3) && is_record<proto::ChunkUseRecord>(value);
  if (prefix == kTrashPrefix) return has_numbers(suffix, 2) && is_record<proto::TrashRecord>(value);
  if (prefix == kLossColumn) return is_record<proto::WriterHost>(value);
  if (prefix == kAbandonedPrefix || prefix == kRegistrationPrefix || prefix == kWriterFencePrefix ||
      prefix == kFailureMarkPrefix) {
    return has_numbers(suffix, 1) && is_record<proto::WriterRecord>(value);
  }
  return prefix != kFileLockPrefix || is_record<proto::FileLockRecord>(value);
}

bool is_epoch_cell_valid(std::string_view column, std::string_view value) {
  if (column.size() < EpochColumn::kPrefixBytes) return false;
  const std::string_view object_column = EpochColumn::get_object_column(column);
  if (EpochColumn::is_marker(column)) return object_column.empty() && value.empty();
  return column[EpochColumn::kPrefixBytes - 1] == EpochColumn::kCellTag &&
         (value.empty() || is_object_cell_valid(object_column, value.substr(1)));
}

}  // namespace

bool is_cell_valid(storage::RowKey row, std::string_view column, std::string_view value) {
  switch (row.table) {
    case kPartitionTable:
      return is_partition_cell_valid(row, column, value);
    case kObjectTable:
      return is_object_cell_valid(column, value);
    case kPreservedTable:
    case kLateStepTable:
      return is_epoch_cell_valid(column, value);
    case kSessionTable:
      if (column == kRecordColumn) return SessionTable::is_record_valid(value);
      return has_numbers(column, 1) && is_record<proto::ReplyRecord>(value);
    case kLeaseTable:
      if (column == kRecordColumn) return has_numbers(value, 1);
      return has_numbers(column, 1) && column.substr(sizeof(ObjectId)).starts_with(kFileLockPrefix);
    default:
      return true;
  }
}

bool can_effects_change_row(storage::RowKey row) {
  return row.table == kObjectTable || row.table == kSessionTable || row == kHeaderRow ||
         row == kOrphanRow || row == kWriterIndexRow || row == kFenceIndexRow || row == kUsageRow ||
         row == kQuotaRow || row == kTrashRow || row == kUnverifiedRemovalRow;
}

bool are_partition_effects_valid(std::string_view effects) {
  while (!effects.empty()) {
    const auto [type, row, column, value] = storage::consume_effect(effects);
    if (!can_effects_change_row(row) || column.size() > storage::kMaxColumnBytes) return false;
    if (type == storage::Effect::Type::kPut && !is_cell_valid(row, column, value)) return false;
  }
  return true;
}

}  // namespace tetherfs::metadata
