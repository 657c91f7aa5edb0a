#include "metadata/trash/trash_table.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "protocol/conversions.h"
#include "protocol/trash.h"

namespace tetherfs::metadata {
namespace {

std::uint64_t encode_column_time(Timestamp time) { return protocol::encode_time(time); }

Timestamp parse_time(std::string_view bytes, std::size_t index) {
  return protocol::decode_time(static_cast<std::int64_t>(get_column_number(bytes, index)));
}

ColumnBuffer make_entry_column(const TrashKey& key) {
  return {kTrashPrefix, {key.project, NumericColumn(encode_column_time(key.removal_time))}};
}

TrashTable::Policy parse_policy(std::string_view value) {
  return {std::chrono::seconds(read_big_endian(value)), parse_time(value, 1)};
}

}  // namespace

std::optional<TrashKey> TrashTable::add_entry(Object& object, TrashKey key,
                                              proto::TrashRecord record) {
  if (key.project == 0 || find_policy(key.project).value_or(Policy()).retention.count() == 0)
    return std::nullopt;
  const storage::RowKey row = objects_.get_row(object.id);
  key.removal_time = std::max(key.removal_time, Timestamp());
  // Two partitions may remove links of one file at the same time.
  while (object.has_trash_entries && key.removal_time < Timestamp::max() &&
         store_.get(row, make_entry_column(key))) {
    key.removal_time += Timestamp::duration(1);
  }
  if (header_.has_feature(protocol::Feature::kTrashVerification))
    record.set_tick_count(header_->trash_tick_count());
  put_record(store_, row, make_entry_column(key), record);
  store_.put(kTrashRow, make_trash_index_column(key), object.is_directory() ? "d" : "");
  object.has_trash_entries = true;
  return key;
}

void TrashTable::add_unverified_removal(LogIndex index, const TrashKey& key,
                                        proto::TrashRecord record) {
  if (!has_retention()) return;
  proto::UnverifiedRemoval removal;
  *removal.mutable_key() = encode(key);
  *removal.mutable_record() = std::move(record);
  put_record(store_, kUnverifiedRemovalRow, NumericColumn(index, to_underlying(key.object)),
             removal);
}

bool TrashTable::verify_removals(const proto::VerifyRemovalsCommand& command, LogIndex index) {
  bool has_retagged = false;
  for (const auto& item : command.items()) {
    const NumericColumn column(item.index(), item.object());
    const auto removal =
        find_record<proto::UnverifiedRemoval>(store_, kUnverifiedRemovalRow, column);
    if (!removal) continue;
    store_.erase(kUnverifiedRemovalRow, column);
    const TrashKey key = decode(removal->key());
    if (item.project() == 0 || item.project() == key.project) continue;
    auto object = objects_.find_including_trashed(key.object);
    if (!object ||
        !add_entry(*object, {item.project(), key.removal_time, key.object}, removal->record())) {
      continue;
    }
    if (object->is_orphan())
      has_retagged |= std::exchange(object->project, item.project()) != item.project();
    objects_.put(*object);
    erase_entry(key, index);
  }
  return has_retagged;
}

std::vector<TrashTable::UnverifiedRemoval> TrashTable::list_unverified_removals(
    LogIndex max_index, std::size_t max_count) const {
  std::vector<UnverifiedRemoval> removals;
  store_.scan_row(kUnverifiedRemovalRow, {}, [&](std::string_view column, std::string_view value) {
    const LogIndex index = read_big_endian(column);
    if (index > max_index) return false;
    const auto removal = parse_record<proto::UnverifiedRemoval>(value);
    removals.push_back({index, decode(removal.key()), ObjectId{removal.record().directory()}});
    return removals.size() < max_count;
  });
  return removals;
}

void TrashTable::erase_entry(const TrashKey& key, LogIndex index) {
  if (!store_.get(kTrashRow, make_trash_index_column(key))) return;
  store_.erase(kTrashRow, make_trash_index_column(key));
  auto object = objects_.find_including_deleted(key.object);
  if (!object) return;
  store_.erase(objects_.get_row(key.object), make_entry_column(key));
  if (has_entries(key.object)) return;
  if (object->is_trashed) {
    hit_probe<"trash.trashed_object_freed">();
    return trims_.delete_object(key.object, index);
  }
  object->has_trash_entries = false;
  objects_.put(*object);
}

void TrashTable::expire_entries(const proto::ExpireTrashCommand& command, LogIndex index) {
  if (command.keys().empty()) return;
  for (const proto::TrashKey& key : command.keys()) erase_entry(decode(key), index);
  const TrashKey last_key = decode(*command.keys().rbegin());
  if (const auto policy = find_policy(last_key.project)) {
    put_policy(last_key.project,
               {policy->retention, std::max(policy->expired_time, last_key.removal_time)});
  }
}

void TrashTable::set_policies(const proto::SetTrashPoliciesCommand& command) {
  constexpr std::uint64_t kMaxSeconds = std::chrono::seconds(protocol::kMaxTrashRetention).count();
  for (const proto::TrashPolicy& message : command.policies()) {
    Policy policy = find_policy(message.project()).value_or(Policy());
    policy.retention = std::chrono::seconds(std::min(message.retention_seconds(), kMaxSeconds));
    put_policy(message.project(), policy);
  }
  for (const std::uint64_t project : command.removed_projects()) {
    if (find_policy(project) && list_entries({project}, Timestamp::max(), 1).empty()) {
      store_.erase(kTrashPolicyRow, NumericColumn(project));
    }
  }
}

std::optional<proto::TrashRecord> TrashTable::find_entry(const TrashKey& key) const {
  return find_record<proto::TrashRecord>(store_, objects_.get_row(key.object),
                                         make_entry_column(key));
}

std::vector<TrashTable::IndexItem> TrashTable::list_entries(const TrashKey& first_key,
                                                            Timestamp max_time,
                                                            std::size_t max_count) const {
  std::vector<IndexItem> items;
  store_.scan_row(kTrashRow, make_trash_index_column(first_key),
                  [&](std::string_view column, std::string_view value) {
                    const TrashKey key = parse_trash_index_column(column);
                    if (key.project != first_key.project || key.removal_time > max_time)
                      return false;
                    items.push_back({key, /*is_directory=*/!value.empty()});
                    return items.size() < max_count;
                  });
  return items;
}

std::optional<TrashTable::Policy> TrashTable::find_policy(std::uint64_t project) const {
  const auto value = store_.get(kTrashPolicyRow, NumericColumn(project));
  return value ? std::optional(parse_policy(*value)) : std::nullopt;
}

std::map<std::uint64_t, TrashTable::Policy> TrashTable::list_policies() const {
  std::map<std::uint64_t, Policy> policies;
  store_.scan_row(kTrashPolicyRow, {}, [&](std::string_view column, std::string_view value) {
    policies.emplace_hint(policies.end(), read_big_endian(column), parse_policy(value));
    return true;
  });
  return policies;
}

bool TrashTable::has_retention() const {
  bool keeps_trash = false;
  store_.scan_row(kTrashPolicyRow, {}, [&](std::string_view /*column*/, std::string_view value) {
    keeps_trash = parse_policy(value).retention.count() != 0;
    return !keeps_trash;
  });
  return keeps_trash;
}

void TrashTable::put_policy(std::uint64_t project, Policy policy) {
  store_.put(kTrashPolicyRow, NumericColumn(project),
             NumericColumn(static_cast<std::uint64_t>(policy.retention.count()),
                           encode_column_time(policy.expired_time)));
}

bool TrashTable::has_entries(ObjectId object) const {
  bool is_found = false;
  store_.scan_row(objects_.get_row(object), kTrashPrefix,
                  [&](std::string_view column, std::string_view /*value*/) {
                    is_found = column.starts_with(kTrashPrefix);
                    return false;
                  });
  return is_found;
}

bool TrashTable::prefetch_index(const TrashKey& first_key, std::size_t count) const {
  return store_.prefetch_cells(kTrashRow, make_trash_index_column(first_key), count);
}

bool TrashTable::prefetch_entry(const TrashKey& key) const {
  const storage::RowKey row = objects_.get_row(key.object);
  // The read of an uncached row includes its record.
  return store_.prefetch_cells(row, make_entry_column(key), 1) &&
         store_.prefetch_cells(row, kRecordColumn, 0);
}

NumericColumn<3> make_trash_index_column(const TrashKey& key) {
  return NumericColumn(key.project, encode_column_time(key.removal_time),
                       to_underlying(key.object));
}

TrashKey parse_trash_index_column(std::string_view column) {
  return {read_big_endian(column), parse_time(column, 1), ObjectId{get_column_number(column, 2)}};
}

TrashKey parse_trash_entry_column(ObjectId object, std::string_view column) {
  column.remove_prefix(kTrashPrefix.size());
  return {read_big_endian(column), parse_time(column, 1), object};
}

proto::TrashKey encode(const TrashKey& key) {
  proto::TrashKey message;
  message.set_project(key.project);
  message.set_removal_time(protocol::encode_time(key.removal_time));
  message.set_object(to_underlying(key.object));
  return message;
}

TrashKey decode(const proto::TrashKey& message) {
  return {message.project(), protocol::decode_time(message.removal_time()),
          ObjectId{message.object()}};
}

}  // namespace tetherfs::metadata
