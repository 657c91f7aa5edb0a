#include "metadata/state/file_lock_table.h"

#include <algorithm>
#include <string>

#include "base/namespace_limits.h"
#include "protocol/lock_ranges.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kMaxIndexedFileCount = 4096;
constexpr std::size_t kMaxCheckedLockCount = 64;

storage::RowKey get_lease_row(std::uint64_t client) { return {kLeaseTable, client}; }

std::string make_owner_column(const proto::FileLockOwner& owner) {
  return std::string(kFileLockPrefix) +
         make_column({owner.client(), owner.token(), owner.is_flock() ? 1U : 0U});
}

proto::FileLockRecord read_lock_record(storage::RowStore& store, storage::RowKey file_row,
                                       std::string_view column) {
  return find_record<proto::FileLockRecord>(store, file_row, column)
      .value_or(proto::FileLockRecord());
}

}  // namespace

void FileLockTable::load() {
  leases_.clear();
  indexed_files_.clear();
  store_.scan_table(get_lease_row(0), kRecordColumn,
                    [&](std::uint64_t client, std::string_view column, std::string_view value) {
                      if (column == kRecordColumn) leases_[client] = read_big_endian(value);
                      return true;
                    });
}

LogIndex FileLockTable::get_lease(std::uint64_t client) const {
  const auto lease = leases_.find(client);
  return lease == leases_.end() ? 0 : lease->second;
}

bool FileLockTable::may_have_locks(std::uint64_t client) const {
  std::vector<ObjectId> files;
  store_.scan_row(get_lease_row(client), {},
                  [&](std::string_view column, std::string_view /*value*/) {
                    if (column != kRecordColumn)
                      files.emplace_back(ObjectId{parse_column({}, column)->number});
                    return files.size() < kMaxCheckedLockCount;
                  });
  return files.size() == kMaxCheckedLockCount || std::ranges::any_of(files, [this](ObjectId file) {
           return objects_.find(file).has_value();
         });
}

proto::TestFileLockReply FileLockTable::find_conflict(ObjectId file,
                                                      const proto::FileLockOwner& owner,
                                                      const proto::FileLockRange& range,
                                                      LockHolderPredicate is_match) const {
  if (!objects_.find(file)) return {};
  const storage::RowKey row = objects_.get_row(file);
  auto indexed = indexed_files_.find(row.id);
  // Reclamation erases the cells of a deleted file before its number is reused.
  if (indexed == indexed_files_.end() || indexed->second.id != file) {
    LockRangeIndex ranges;
    store_.scan_row(row, kFileLockPrefix, [&](std::string_view column, std::string_view value) {
      if (!column.starts_with(kFileLockPrefix)) return false;
      ranges.add_ranges(parse_record<proto::FileLockRecord>(value));
      return true;
    });
    if (ranges.is_empty()) return {};
    if (indexed_files_.size() == kMaxIndexedFileCount) indexed_files_.clear();
    indexed = indexed_files_.insert_or_assign(row.id, IndexedFile{file, std::move(ranges)}).first;
  }
  return indexed->second.ranges.find_conflict(
      owner, range, [&](std::uint64_t client, std::uint64_t token) {
        return get_lease(client) != 0 && is_match(client, token);
      });
}

void FileLockTable::replace_record(storage::RowKey file_row, std::string_view column,
                                   const proto::FileLockRecord& record,
                                   const proto::FileLockRecord& new_record) {
  if (new_record.ranges().empty()) {
    store_.erase(file_row, column);
  } else {
    store_.put(file_row, column, new_record.SerializeAsString());
  }
  const auto indexed = indexed_files_.find(file_row.id);
  if (indexed == indexed_files_.end()) return;
  indexed->second.ranges.remove_ranges(record);
  indexed->second.ranges.add_ranges(new_record);
  if (indexed->second.ranges.is_empty()) indexed_files_.erase(indexed);
}

Result<void> FileLockTable::set(ObjectId file, const proto::FileLockOwner& owner,
                                const proto::FileLockRange& range, LogIndex new_lease) {
  if (has_expired_locks(owner.client())) {
    return range.mode() == proto::FileLockRange::UNLOCKED ? Result<void>() : Error::kConflict;
  }
  const storage::RowKey file_row = objects_.get_row(file);
  const storage::RowKey lease_row = get_lease_row(owner.client());
  const std::string owner_column = make_owner_column(owner);
  const std::string lease_column = make_column({to_underlying(file)}) + owner_column;

  const auto record = read_lock_record(store_, file_row, owner_column);
  proto::FileLockRecord new_record;
  *new_record.mutable_owner() = owner;
  *new_record.mutable_ranges() = protocol::set_lock_range(record.ranges(), range);
  if (new_record.ranges_size() > kMaxLockRangesPerOwner) return Error::kTooManyLocks;
  replace_record(file_row, owner_column, record, new_record);
  if (new_record.ranges().empty()) {
    store_.erase(lease_row, lease_column);
    return {};
  }
  if (leases_.try_emplace(owner.client(), new_lease).second) {
    store_.declare_row_empty(lease_row);
    store_.put(lease_row, kRecordColumn, make_column({new_lease}));
  }
  store_.put(lease_row, lease_column, {});
  return {};
}

std::vector<ObjectId> FileLockTable::expire(const proto::ExpireLeaseCommand& command) {
  const auto lease = leases_.find(command.client());
  if (lease == leases_.end() || lease->second != command.lease()) return {};
  const storage::RowKey lease_row = get_lease_row(command.client());

  // The record holds the last erased column, so that a scan does not pass their tombstones again.
  const std::string last_erased_column(
      store_.get(lease_row, kRecordColumn)->substr(sizeof(LogIndex)));
  std::vector<std::string> columns;
  bool is_complete = true;
  store_.scan_row(lease_row, last_erased_column,
                  [&](std::string_view column, std::string_view /*value*/) {
                    if (column == kRecordColumn) return true;
                    columns.emplace_back(column);
                    is_complete = columns.size() != command.max_lock_count();
                    return is_complete;
                  });
  if (is_complete) {
    leases_.erase(lease);
    store_.erase(lease_row, kRecordColumn);
  } else {
    lease->second = 0;
    store_.put(lease_row, kRecordColumn, make_column({0}) + columns.back());
  }

  std::vector<ObjectId> files;
  for (const std::string& column : columns) {
    // If the file's number was recycled, this client has no other lease there, so the cell is
    // absent or is listed in this row too.
    const NamedColumn lock = *parse_column({}, column);
    const storage::RowKey file_row = objects_.get_row(files.emplace_back(ObjectId{lock.number}));
    replace_record(file_row, lock.name, read_lock_record(store_, file_row, lock.name), {});
    store_.erase(lease_row, column);
  }
  return files;
}

void FileLockTable::end_leases_below(LogIndex min_lease) {
  for (auto& [client, lease] : leases_) {
    if (lease < min_lease) lease = 0;
  }
}

void FileLockTable::expire_all() {
  while (!leases_.empty()) {
    proto::ExpireLeaseCommand command;
    command.set_client(leases_.begin()->first);
    command.set_lease(leases_.begin()->second);
    expire(command);
  }
}

}  // namespace tetherfs::metadata
