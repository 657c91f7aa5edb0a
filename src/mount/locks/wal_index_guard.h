#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "client/extended_client.h"
#include "mount/data/descriptor_table.h"
#include "mount/locks/index_pages.h"
#include "mount/node_table.h"
#include "vfs/file_system.h"

namespace tetherfs::proto {
class SavedLockOwners;
}

namespace tetherfs::mount {

// Admits one mount at a time to a SQLite database in WAL mode. See journal/kernel-page-cache.md.
//
// Its users coordinate through a shared mapping of the WAL index, the file DATABASE-shm, and
// mappings on two hosts are not coherent. Each user locks one fixed byte of that file first. That
// lock therefore also needs an exclusive lock which belongs to the whole mount.
//
// LMDB uses its lock file in the same way.
//
// Neither program syncs its index, so neither would notice a lost write-back. The first user
// rebuilds the index, so it suffices that this mount keeps its pages while it has users.
class WalIndexGuard {
 public:
  WalIndexGuard(runtime::EventLoop& loop, client::ExtendedClient& client, vfs::FileSystem& files,
                NodeTable& nodes);
  WalIndexGuard(const WalIndexGuard&) = delete;
  WalIndexGuard& operator=(const WalIndexGuard&) = delete;
  ~WalIndexGuard();

  // Returns whether an fcntl lock on `range` must first await admit_lock.
  [[nodiscard]] static bool is_user_lock(const LockRange& range);
  // Fails with Error::kWouldBlock if `file` is a WAL index which another mount uses.
  Task<Result<void>> admit_lock(Context context, ObjectId file, std::uint64_t descriptor,
                                OnLockConflict on_conflict);
  // Returns whether an fcntl lock on `range` may be one with which LMDB opens a database.
  [[nodiscard]] static bool is_lmdb_user_lock(const LockRange& range);
  // Await it before an exclusive attempt, and after a shared grant. Fails with Error::kWouldBlock
  // if `file` is an LMDB lock file which is deleted, or whose database has users that do not share
  // this mount's pages of it.
  Task<Result<void>> admit_lmdb_user(Context context, ObjectId file, std::uint64_t descriptor,
                                     LockMode mode);
  // Await it after an exclusive attempt has succeeded. LMDB then initializes `file` from the data
  // file, which this refreshes. Fails as admit_lmdb_user does.
  Task<Result<void>> admit_lmdb_initializer(Context context, ObjectId file,
                                            std::uint64_t descriptor);
  // Returns whether the last of those two calls for `descriptor` failed.
  [[nodiscard]] bool is_refused(std::uint64_t descriptor) const {
    return refused_descriptors_.contains(descriptor);
  }
  // Returns whether a user of this mount has asked for the lock of that index, and keeps it open.
  [[nodiscard]] bool is_sqlite_index(ObjectId file) const;
  // Returns whether `file` is an index in use, or its database or log, and a predecessor of release
  // 0.2.0 has lost a write to that index. It may lack commits until its users have closed it, so
  // they must get no further lock.
  [[nodiscard]] bool has_corrupt_index(ObjectId file) const;
  // Await it before a write, and after a read. Fails for the database and the log of a corrupt
  // index, which ends the transactions that already have their locks.
  Task<Result<void>> admit_io(ObjectId file);
  Task<void> release_descriptor(ObjectId file, std::uint64_t descriptor);

  // The pages of an index. Each function ignores other files.

  // Call after an fcntl lock is granted. The exclusive user of an index rebuilds it.
  void record_grant(ObjectId file, const LockRange& range);
  // Call when a write-back arrives.
  void record_write_back(ObjectId file, std::uint64_t offset, std::string_view data);
  [[nodiscard]] bool has_page_copies(ObjectId file) const { return page_copies_.contains(file); }
  // Call after a write(2) has succeeded.
  void record_write(ObjectId file, std::uint64_t offset, std::string_view data);
  // Returns the reply to `request`, for which the file system has returned `data`.
  [[nodiscard]] Result<std::string> complete_read(ObjectId file, const vfs::ReadRequest& request,
                                                  Result<std::string> data);
  // Returns whether the servers may lack pages of which this has a copy.
  [[nodiscard]] bool has_lost_pages(ObjectId file) const;

  // In takeover/saved_tables.cpp.
  void encode(ObjectId file, const DescriptorTable& descriptors,
              proto::SavedLockOwners& saved) const;
  void restore(ObjectId file, const proto::SavedLockOwners& saved);

 private:
  struct Index {
    std::vector<ObjectId> database_files;  // The database and its log.
    std::set<std::uint64_t> descriptors;   // That have asked for the lock.
    LockOwner owner;
    bool is_corrupt = false;  // As in has_corrupt_index.

    [[nodiscard]] bool is_sqlite() const { return owner.kind == LockKind::kFlock; }
  };
  // Maps the name of an index to the names of its database files, and any other name to none.
  using NameFunction = std::vector<std::string> (*)(std::string_view index_name);

  // Does nothing unless has_lost_pages.
  void apply_page_copies(ObjectId file, std::uint64_t offset, std::string& data) const;
  Task<Result<void>> lock_lmdb_files(Context context, ObjectId file, std::uint64_t descriptor,
                                     LockMode mode);
  Task<Result<void>> require_name(Context context, ObjectId lock_file);
  Task<Result<void>> lock_last_byte(ObjectId file, LockOwner owner);
  // Like find_database_files, which it repeats after a rename.
  Task<Result<std::vector<ObjectId>>> search_database_files(Context context, ObjectId file,
                                                            NameFunction list_names);

  // The result is empty if `file` is no WAL index. Fails with Error::kWouldBlock if `file` or an
  // ancestor is renamed meanwhile.
  Task<Result<std::vector<ObjectId>>> find_database_files(Context context, ObjectId file,
                                                          NameFunction list_names);

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  vfs::FileSystem& file_system_;
  NodeTable& nodes_;
  absl::flat_hash_map<ObjectId, Index> indexes_;
  absl::flat_hash_map<ObjectId, ObjectId> corrupt_indexes_;  // By database or log.
  absl::flat_hash_map<ObjectId, IndexPages> page_copies_;    // By index.
  // By lock file: the descriptor that has initialized it, and those that have joined it since.
  absl::flat_hash_map<ObjectId, std::set<std::uint64_t>> lmdb_users_;
  std::set<std::uint64_t> refused_descriptors_;
};

}  // namespace tetherfs::mount
