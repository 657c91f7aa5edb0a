#include "metadata/state/entry_table.h"

#include <algorithm>

#include "protocol/lease.h"

namespace tetherfs::metadata {

EntryTable::EntryTable(storage::RowStore& store, ObjectTable& objects, EntryHistory& history,
                       std::uint64_t name_hash_seed)
    : store_(store), objects_(objects), history_(history), name_hash_seed_(name_hash_seed) {}

std::uint64_t EntryTable::compute_cookie(std::string_view name) const {
  return protocol::compute_cookie(name, name_hash_seed_);
}

std::optional<EntryTarget> EntryTable::find(ObjectId directory, std::string_view name) const {
  const auto record =
      find_record<proto::EntryRecord>(store_, objects_.get_row(directory), get_column(name));
  if (!record) return std::nullopt;
  return EntryTarget{ObjectId{record->target()}, static_cast<ObjectType>(record->target_type())};
}

void EntryTable::set(Object& directory, std::string_view name, std::optional<EntryTarget> target,
                     Timestamp time) {
  const std::uint64_t cookie = compute_cookie(name);
  const auto previous = find(directory.id, name);
  history_.record_change(directory, cookie, name, previous, time);
  ++directory.entry_version;
  if (previous) {
    --directory.size;
    if (previous->is_directory()) --directory.link_count;
  }
  const storage::RowKey row = objects_.get_row(directory.id);
  const ColumnBuffer column(kEntryPrefix, {cookie, name});
  if (target) {
    proto::EntryRecord record;
    record.set_target(to_underlying(target->id));
    record.set_target_type(to_underlying(target->type));
    put_record(store_, row, column, record);
    ++directory.size;
    if (target->is_directory()) ++directory.link_count;
  } else {
    store_.erase(row, column);
  }
  mark_modified(directory, time);
  objects_.put(directory);
}

proto::ReadDirectoryReply EntryTable::list(const Object& directory, std::uint64_t version,
                                           std::uint64_t after_cookie,
                                           std::uint32_t max_entries) const {
  proto::ReadDirectoryReply page;
  page.set_is_last(true);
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
                    targets.push_back(ObjectId{parse_record<proto::EntryRecord>(value).target()});
                    return targets.size() < max_count;
                  });
  return targets;
}

void decode_entry_cell(NamedColumn column, std::string_view value, proto::Entry& entry) {
  const auto record = parse_record<proto::EntryRecord>(value);
  entry.set_name(column.name.data(), column.name.size());
  entry.set_id(record.target());
  entry.set_type(record.target_type());
  entry.set_cookie(column.number);
}

}  // namespace tetherfs::metadata
