#include "metadata/state/entries/entry_table.h"

#include <algorithm>

#include "protocol/lease.h"
#include "storage/wire_record.h"

namespace tetherfs::metadata {
namespace {

using Record = proto::EntryRecord;

EntryTarget read_target(storage::RecordReader& record) {
  return {ObjectId{record.read_varint(Record::kTargetFieldNumber)},
          static_cast<ObjectType>(record.read_varint(Record::kTargetTypeFieldNumber))};
}

EntryTarget decode_target(std::string_view bytes) {
  storage::RecordReader record(bytes);
  const EntryTarget target = read_target(record);
  record.check_end();
  return target;
}

}  // namespace

EntryTable::EntryTable(storage::RowStore& store, ObjectTable& objects, EntryHistory& history,
                       UndoRing& undo_ring, std::uint64_t name_hash_seed)
    : store_(store),
      objects_(objects),
      history_(history),
      undo_ring_(undo_ring),
      name_hash_seed_(name_hash_seed) {}

std::uint64_t EntryTable::compute_cookie(std::string_view name) const {
  return protocol::compute_cookie(name, name_hash_seed_);
}

std::optional<EntryTarget> EntryTable::find(ObjectId directory, std::string_view name) const {
  const auto bytes = store_.get(objects_.get_row(directory), get_column(name));
  if (!bytes) return std::nullopt;
  return decode_target(*bytes);
}

void EntryTable::set(Object& directory, std::string_view name, std::optional<EntryTarget> target,
                     Timestamp time) {
  const std::uint64_t cookie = compute_cookie(name);
  const storage::RowKey row = objects_.get_row(directory.id);
  const ColumnBuffer column(kEntryPrefix, {cookie, name});
  std::optional<EntryTarget> previous;
  if (const auto bytes = store_.get(row, column)) previous = decode_target(*bytes);
  history_.record_change(directory, cookie, name, previous);
  undo_ring_.record_change(directory, cookie, name, previous);
  if (target) {
    storage::RecordWriter record(Record::kTargetTypeFieldNumber, 0);
    record.add_varint(Record::kTargetFieldNumber, to_underlying(target->id));
    record.add_varint(Record::kTargetTypeFieldNumber, to_underlying(target->type));
    store_.put(row, column, record.get_bytes());
  } else {
    store_.erase(row, column);
  }
  count_entry_change(directory, previous, target, time);
  objects_.put_with_same_charge(directory);
}

proto::ReadDirectoryReply EntryTable::list(const Object& directory, std::uint64_t version,
                                           std::uint64_t after_cookie,
                                           std::uint32_t max_entries) const {
  proto::ReadDirectoryReply page;
  page.set_is_last(true);
  page.mutable_entries()->Reserve(
      static_cast<int>(std::min<std::uint64_t>(directory.size, max_entries)));
  std::uint64_t last_cookie = std::min(after_cookie, protocol::kMaxCookie);
  std::uint32_t entry_count = 0;
  store_.scan_row(objects_.get_row(directory.id), make_column(kEntryPrefix, {last_cookie + 1, {}}),
                  [&](std::string_view column_bytes, std::string_view value) {
                    const auto column = parse_column(kEntryPrefix, column_bytes);
                    if (!column) return false;
                    if (entry_count++ >= max_entries && column->number != last_cookie) {
                      page.set_is_last(false);
                      return false;
                    }
                    last_cookie = column->number;
                    decode_entry_cell(*column, value, *page.add_entries());
                    return true;
                  });
  page.set_last_cookie(last_cookie);
  page.set_version(directory.entry_version);
  if (can_list(directory, version)) {
    history_.restore_page(directory.id, version, after_cookie, max_entries, page);
  }
  return page;
}

std::vector<ObjectId> EntryTable::list_targets(ObjectId directory, std::string_view first_column,
                                               std::size_t max_count) const {
  std::vector<ObjectId> targets;
  store_.scan_row(objects_.get_row(directory), first_column,
                  [&](std::string_view column, std::string_view value) {
                    if (!column.starts_with(kEntryPrefix)) return false;
                    targets.push_back(decode_target(value).id);
                    return targets.size() < max_count;
                  });
  return targets;
}

void count_entry_change(Object& directory, std::optional<EntryTarget> previous,
                        std::optional<EntryTarget> target, Timestamp time) {
  ++directory.entry_version;
  if (previous) {
    --directory.size;
    if (previous->is_directory() && !directory.is_orphan()) --directory.link_count;
  }
  if (target) {
    ++directory.size;
    if (target->is_directory()) ++directory.link_count;
  }
  mark_modified(directory, time);
}

bool is_entry_record_valid(std::string_view bytes) {
  storage::RecordReader record(bytes);
  read_target(record);
  return record.is_complete();
}

void decode_entry_cell(NamedColumn column, std::string_view value, proto::Entry& entry) {
  const EntryTarget target = decode_target(value);
  entry.mutable_name()->assign(column.name);
  entry.set_id(to_underlying(target.id));
  entry.set_type(to_underlying(target.type));
  entry.set_cookie(column.number);
}

}  // namespace tetherfs::metadata
