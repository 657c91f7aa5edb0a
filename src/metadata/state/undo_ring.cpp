#include "metadata/state/undo_ring.h"

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace tetherfs::metadata {

void UndoRing::load() {
  std::vector<proto::EntryUndoRecord> records;
  store_.scan_table(kUndoRow, {},
                    [&](std::uint64_t row_id, std::string_view /*column*/, std::string_view value) {
                      if (row_id != kUndoRow.id) return false;
                      records.push_back(parse_record<proto::EntryUndoRecord>(value));
                      return true;
                    });
  std::ranges::rotate(records,
                      std::ranges::min_element(records, {}, &proto::EntryUndoRecord::sequence));
  next_sequence_ = records.empty() ? 0 : records.back().sequence() + 1;
  for (const proto::EntryUndoRecord& record : records) {
    UndoRecord change{record.cookie(), record.name(), std::nullopt};
    if (record.previous_target() != 0) {
      change.previous_target = {ObjectId{record.previous_target()},
                                static_cast<ObjectType>(record.previous_type())};
    }
    history_.restore_record(ObjectId{record.directory()}, record.version(), std::move(change));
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
