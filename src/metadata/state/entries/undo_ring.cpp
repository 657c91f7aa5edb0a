#include "metadata/state/entries/undo_ring.h"

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace tetherfs::metadata {

void UndoRing::visit_records(absl::FunctionRef<void(proto::EntryUndoRecord)> visitor) {
  store_.scan_table(kUndoRow, {},
                    [&](std::uint64_t row_id, std::string_view /*column*/, std::string_view value) {
                      if (row_id != kUndoRow.id) return false;
                      visitor(parse_record<proto::EntryUndoRecord>(value));
                      return true;
                    });
}

void UndoRing::load() {
  next_sequence_ = 0;
  visit_records([this](const proto::EntryUndoRecord& record) {
    next_sequence_ = std::max(next_sequence_, record.sequence() + 1);
  });
}

void UndoRing::restore_history(const Object& directory, std::uint64_t version) {
  if (!history_.is_large(directory) || version >= directory.entry_version ||
      directory.entry_version - version > kSlotCount) {
    return;
  }
  std::vector<proto::EntryUndoRecord> records;
  visit_records([&](proto::EntryUndoRecord record) {
    if (ObjectId{record.directory()} == directory.id && record.version() >= version) {
      records.push_back(std::move(record));
    }
  });
  if (records.size() != directory.entry_version - version) return;
  std::ranges::sort(records, {}, &proto::EntryUndoRecord::version);
  for (const proto::EntryUndoRecord& record : records) {
    UndoRecord change{record.cookie(), record.name(), std::nullopt};
    if (record.previous_target() != 0) {
      change.previous_target = {ObjectId{record.previous_target()},
                                static_cast<ObjectType>(record.previous_type())};
    }
    history_.add_record(directory.id, record.version(), std::move(change));
  }
}

void UndoRing::record_change(const Object& directory, std::uint64_t cookie, std::string_view name,
                             std::optional<EntryTarget> previous_target) {
  // EntryHistory::is_recorded differs between replicas.
  if (!history_.is_large(directory) ||
      !header_.has_feature(protocol::Feature::kStoredUndoRecords)) {
    return;
  }
  proto::EntryUndoRecord record;
  record.set_sequence(next_sequence_++);
  record.set_directory(to_underlying(directory.id));
  record.set_version(directory.entry_version);
  record.set_cookie(cookie);
  record.mutable_name()->assign(name);
  if (previous_target) {
    record.set_previous_target(to_underlying(previous_target->id));
    record.set_previous_type(to_underlying(previous_target->type));
  }
  put_record(store_, kUndoRow, NumericColumn(record.sequence() % kSlotCount), record);
}

}  // namespace tetherfs::metadata
