#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "metadata/state/lock_range_index.h"
#include "metadata/state/object_table.h"

namespace tetherfs::metadata {

// Advisory locks and the leases that they belong to. The ranges of an owner are a cell of the
// file's row. A client's lease row lists those cells, so that its expiry finds them.
//
// An expiry erases the cells in batches. Until the last one the client's lease number is 0, and the
// remaining cells count as unlocked.
class FileLockTable {
 public:
  // Lease numbers by client. A lease's number is PartitionHeader.lease_offset plus the log index at
  // which it began.
  using Leases = std::map<std::uint64_t, LogIndex>;

  FileLockTable(storage::RowStore& store, ObjectTable& objects)
      : store_(store), objects_(objects) {}

  void load();

  [[nodiscard]] const Leases& get_leases() const { return leases_; }
  // Returns 0 if `client` has no lease.
  [[nodiscard]] LogIndex get_lease(std::uint64_t client) const;
  // Returns false if `client` has only a few locks, all on deleted files.
  [[nodiscard]] bool may_have_locks(std::uint64_t client) const;
  [[nodiscard]] bool has_expired_locks(std::uint64_t client) const {
    return leases_.contains(client) && get_lease(client) == 0;
  }

  [[nodiscard]] proto::TestFileLockReply find_conflict(ObjectId file,
                                                       const proto::FileLockOwner& owner,
                                                       const proto::FileLockRange& range) const {
    return find_conflict(file, owner, range, [](auto /*client*/, auto /*token*/) { return true; });
  }
  // Skips each conflicting lock whose holder `is_match` rejects.
  [[nodiscard]] proto::TestFileLockReply find_conflict(ObjectId file,
                                                       const proto::FileLockOwner& owner,
                                                       const proto::FileLockRange& range,
                                                       LockHolderPredicate is_match) const;

  // Begins the lease `new_lease` if the owner's client needs one. Does not check for conflicts.
  // Returns Error::kConflict while cells of the client's previous lease remain.
  Result<void> set(ObjectId file, const proto::FileLockOwner& owner,
                   const proto::FileLockRange& range, LogIndex new_lease);

  // Returns the files whose cells it erased.
  std::vector<ObjectId> expire(const proto::ExpireLeaseCommand& command);
  // Takes unbounded time. Only for the replay of commands from before feature version 3.
  void expire_all();
  // Changes no cell, so it must be repeated after each load.
  void end_leases_below(LogIndex min_lease);

 private:
  struct IndexedFile {
    ObjectId id{};
    LockRangeIndex ranges;
  };

  // Replaces `record`, the cell `column` of `file_row`. A record without ranges has no cell.
  void replace_record(storage::RowKey file_row, std::string_view column,
                      const proto::FileLockRecord& record, const proto::FileLockRecord& new_record);

  storage::RowStore& store_;
  ObjectTable& objects_;
  Leases leases_;
  // A cache of the cells of some locked files, by row id.
  mutable std::map<std::uint64_t, IndexedFile> indexed_files_;
};

}  // namespace tetherfs::metadata
