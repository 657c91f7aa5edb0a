#include "server/memory_budget.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "runtime/control_groups.h"

namespace tetherfs::server {
namespace {

constexpr std::size_t kBytesPerGrant = 64;
// A shard has about 8 busy groups, and a cached entry takes about twice its size.
constexpr std::size_t kCachedEntryFactor = 16;

std::size_t get_machine_memory() {
  return static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::size_t get_memory_limit(const std::filesystem::path& root) {
  std::size_t limit = get_machine_memory();
  for (const std::filesystem::path& group : runtime::list_control_groups(root, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      if (std::size_t bytes = 0; std::ifstream(group / name) >> bytes)
        limit = std::min(limit, bytes);
    }
  }
  return limit;
}

std::size_t get_default_memory_budget(std::uint32_t shard_count) {
  const std::size_t processor_count = std::max(std::thread::hardware_concurrency(), shard_count);
  return std::min(get_machine_memory() / processor_count * shard_count, get_memory_limit()) / 2;
}

void divide_memory_budget(std::size_t budget_bytes, ServerConfig& config) {
  config.memory_budget_bytes = budget_bytes;
  // An eighth is left for the allocator's free space and bookkeeping.
  std::size_t remaining_bytes = budget_bytes / 8 * 7;
  // Lowers `count`, of which each unit takes `unit_bytes`, to fit in the budget over `divisor`.
  const auto reserve_share = [&](std::size_t& count, std::size_t unit_bytes, std::size_t divisor) {
    count = std::clamp<std::size_t>(budget_bytes / divisor / unit_bytes, 1, count);
    remaining_bytes -= count * unit_bytes;
  };
  const std::size_t shard_count = config.shard_count;
  ServerOptions& options = config.options;
  reserve_share(options.metadata.entry_history.max_bytes, shard_count, 16);
  reserve_share(options.metadata.max_grant_count, shard_count * kBytesPerGrant, 16);
  reserve_share(options.replication.cached_entry_bytes, shard_count * kCachedEntryFactor, 32);
  reserve_share(config.rocksdb.memtable_bytes, storage::kMaxMemtableCount, 8);
  // One flush at a time is encoded, and it can overfill a memtable.
  reserve_share(options.store.flush_bytes, 2, 16);
  config.rocksdb.block_cache_bytes = SIZE_MAX;
  reserve_share(config.rocksdb.block_cache_bytes, 1, 8);

  options.store.cache_bytes = remaining_bytes / shard_count;
  options.store.dirty_bytes = std::min(options.store.dirty_bytes, options.store.cache_bytes / 2);
}

}  // namespace tetherfs::server
