#pragma once

#include <functional>
#include <memory>

#include <rocksdb/env.h>

namespace tetherfs::storage {

// Returns a RocksDB environment that repeats a write or a sync which found the disk full for as
// long as `make_room` returns true. RocksDB must not see that error: it would stop all writes, and
// Debian's build, which has assertions enabled, aborts. Opening a table file likewise waits for a
// descriptor.
[[nodiscard]] std::unique_ptr<rocksdb::Env> make_retrying_env(std::function<bool()> make_room,
                                                              std::function<void()> before_write);

}  // namespace tetherfs::storage
