#include "metadata/state/file_lock_table.h"

#include <string>

#include "base/limits.h"
#include "protocol/lock_ranges.h"

namespace tetherfs::metadata {
namespace {

storage::RowKey get_lease_row(std::uint64_t client) { return {kLeaseTable, client}; }

std::string make_owner_column(const proto::FileLockOwner& owner) {
  return std::string(kFileLockPrefix) +
         make_column({owner.client(), owner.token(), owner.is_flock() ? 1U : 0U});
}

}  // namespace

void FileLockTable::load() {
  leases_.clear();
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

proto::TestFileLockReply FileLockTable::find_conflict(ObjectId file,
                                                      const proto::FileLockOwner& owner,
                                                      const proto::FileLockRange& range) const {
  const std::string own_column = make_owner_column(owner);
  proto::TestFileLockReply reply;
  store_.scan_row(objects_.get_row(file), kFileLockPrefix,
                  [&](std::string_view column, std::string_view value) {
                    if (!column.starts_with(kFileLockPrefix)) return false;
                    if (column == own_column) return true;
                    const auto record = parse_record<proto::FileLockRecord>(value);
                    if (record.owner().is_flock() != owner.is_flock()) return true;
                    if (get_lease(record.owner().client()) == 0) return true;
                    for (const auto& held : record.ranges()) {
                      if (!protocol::is_lock_conflict(held, range)) continue;
                      *reply.mutable_conflict() = held;
                      reply.set_conflict_client(record.owner().client());
                      return false;
                    }
                    return true;
                  });
  return reply;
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

  auto record = find_record<proto::FileLockRecord>(store_, file_row, owner_column)
                    .value_or(proto::FileLockRecord());
  *record.mutable_owner() = owner;
  *record.mutable_ranges() = protocol::set_lock_range(record.ranges(), range);
  if (record.ranges_size() > kMaxLockRangesPerOwner) return Error::kTooManyLocks;
  if (record.ranges().empty()) {
    store_.erase(file_row, owner_column);
    store_.erase(lease_row, lease_column);
    return {};
  }
  if (leases_.try_emplace(owner.client(), new_lease).second) {
    store_.declare_row_empty(lease_row);
    store_.put(lease_row, kRecordColumn, make_column({new_lease}));
  }
  store_.put(file_row, owner_column, record.SerializeAsString());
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
    store_.erase(objects_.get_row(files.emplace_back(ObjectId{lock.number})), lock.name);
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
