#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/units.h"
#include "storage/store/key_value_store.h"

namespace tetherfs::storage {

inline constexpr int kMaxMemtableCount = 3;
// The largest compaction merges 8 memtables of 64 MiB into a level of 256 MiB.
inline constexpr std::uint64_t kMaxCompactionBytes = 1024 * kMebibyte;

struct RocksDbOptions {
  // Shared by all groups. Includes index and filter blocks.
  std::size_t block_cache_bytes = 256 * kMebibyte;
  // Up to kMaxMemtableCount memtables exist at once.
  std::size_t memtable_bytes = 64 * kMebibyte;
  int max_open_files = -1;  // -1 means no limit.
  // Any thread may call the following.
  // Called after ENOSPC. If it returns true, the failed operation is tried again.
  std::function<bool()> release_reserved_space = [] { return false; };
  // While this holds, the store frees the space of deleted values promptly.
  std::function<bool()> is_disk_full = [] { return false; };
  // Called periodically with the free space that a compaction may need.
  std::function<void(std::uint64_t)> reserve_bytes = [](std::uint64_t /*byte_count*/) {};
  // Returns the bytes that the store can write without waiting.
  std::function<std::uint64_t()> measure_free_bytes = [] { return UINT64_MAX; };
};

// Opens or creates the database in `directory`, whose parent must exist. Throws SetupError if
// another process has it open. Corruption, found now or later, goes to report_corruption.
[[nodiscard]] std::unique_ptr<KeyValueStore> open_rocksdb_store(
    const std::filesystem::path& directory, const RocksDbOptions& options);

}  // namespace tetherfs::storage
