#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include <rocksdb/env.h>

namespace tetherfs::storage {

// Called before each write to a table. If it returns false, the write fails with the status of a
// canceled manual compaction, which is the only error that does not stop the database.
using TableWriteGuard = std::function<bool(std::uint64_t byte_count)>;

// Returns a RocksDB environment that repeats a write or a sync which found the disk full for as
// long as `release_reserved_space` returns true. RocksDB must not see that error: it would stop all
// writes, and Debian's build, which has assertions enabled, aborts. Opening a table file likewise
// waits for a descriptor.
[[nodiscard]] std::unique_ptr<rocksdb::Env> make_retrying_env(
    std::function<bool()> release_reserved_space, TableWriteGuard admit_write);

}  // namespace tetherfs::storage
