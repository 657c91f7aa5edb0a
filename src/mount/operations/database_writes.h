// A database may commit a transaction with a write and an unlock, and ignore the result of the
// unlock. Only the write can then report a failure, so it must not be buffered.
#pragma once

#include <cstdint>
#include <string_view>

#include "mount/upcall.h"

namespace tetherfs::mount {

// SQLite locks the database, and neither its rollback journal nor its write-ahead log.
[[nodiscard]] inline bool is_database_log_name(std::string_view name) {
  return name.ends_with("-journal") || name.ends_with("-wal");
}

// A question that the servers do not answer counts as a match. An O_RDWR open asks, so that the
// first write through its descriptor needs no server.
Task<DatabaseMatch> query_database_match(const Upcall& upcall, Context context, ObjectId file);

// Makes `request`, a write through `descriptor`, wait for its commit if the mount has a lock on its
// file, or the file is a SQLite database or a log. SQLite may also lock with a directory, or not at
// all, and always opens its files with O_RDWR. `upcall` must outlive `request`.
void require_database_commit(const Upcall& upcall, std::uint64_t descriptor,
                             vfs::WriteRequest& request);

}  // namespace tetherfs::mount
