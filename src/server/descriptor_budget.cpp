#include "server/descriptor_budget.h"

#include <algorithm>

#include <fmt/core.h>

#include "runtime/descriptor_limit.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

// For the log, the threads, the chunks in transfer and the small files.
constexpr std::size_t kFixedDescriptorCount = 128;
// For a shard's two event loops and their name lookups.
constexpr std::size_t kDescriptorsPerShard = 8;

std::size_t count_fixed_descriptors(std::size_t shard_count) {
  return kFixedDescriptorCount + kDescriptorsPerShard * shard_count;
}

}  // namespace

DescriptorBudget divide_descriptors(std::size_t descriptor_limit, std::size_t shard_count) {
  const std::size_t fixed_count = count_fixed_descriptors(shard_count);
  if (descriptor_limit < 2 * fixed_count) {
    throw SetupError(
        fmt::format("the descriptor limit (RLIMIT_NOFILE) is {}; expected at least {} for {} cores",
                    descriptor_limit, 2 * fixed_count, shard_count));
  }
  // RocksDB exceeds its limit by the files that iterators and compactions hold.
  const std::size_t store_count = descriptor_limit / 4;
  const auto listener = runtime::ListenerOptions().clamp_to_descriptor_limit(descriptor_limit);
  return {.max_store_files = static_cast<int>(store_count / 2),
          .max_connections = descriptor_limit - fixed_count - store_count -
                             listener.max_pending_connections - listener.max_handshakes,
          .listener = listener};
}

std::size_t get_max_connections(std::size_t shard_count) {
  const std::size_t limit =
      std::max(runtime::get_descriptor_limit(), 2 * count_fixed_descriptors(shard_count));
  return divide_descriptors(limit, shard_count).max_connections;
}

}  // namespace tetherfs::server
