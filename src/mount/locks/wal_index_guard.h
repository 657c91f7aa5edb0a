#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "mount/data/page_cache.h"
#include "tetherfs/client.h"

namespace tetherfs::mount {

// Admits one mount at a time to a SQLite database in WAL mode. See journal/kernel-page-cache.md.
//
// Its users coordinate through a shared mapping of the WAL index, the file DATABASE-shm, and
// mappings on two hosts are not coherent. Each user locks one fixed byte of that file first. That
// lock therefore also needs an exclusive lock which belongs to the whole mount.
class WalIndexGuard {
 public:
  WalIndexGuard(runtime::EventLoop& loop, Client& client, PageCache& page_cache)
      : loop_(loop), client_(client), page_cache_(page_cache) {}

  // Returns whether an fcntl lock on `range` must first await admit_lock.
  [[nodiscard]] static bool is_user_lock(const LockRange& range);
  // Fails with Error::kWouldBlock if `file` is a WAL index which another mount uses.
  Task<Result<void>> admit_lock(Context context, ObjectId file, std::uint64_t descriptor,
                                OnLockConflict on_conflict);
  Task<void> release_descriptor(ObjectId file, std::uint64_t descriptor);

 private:
  struct Index {
    std::vector<ObjectId> database_files;  // The database and its log.
    std::set<std::uint64_t> descriptors;   // That have asked for the lock.
  };

  // The result is empty if `file` is no WAL index. Fails with Error::kWouldBlock if `file` or an
  // ancestor is renamed meanwhile.
  Task<Result<std::vector<ObjectId>>> find_database_files(Context context, ObjectId file);

  runtime::EventLoop& loop_;
  Client& client_;
  PageCache& page_cache_;
  absl::flat_hash_map<ObjectId, Index> indexes_;
};

}  // namespace tetherfs::mount
