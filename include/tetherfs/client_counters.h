#pragma once

#include <cstdint>

namespace tetherfs {

// Totals since the client was created, except for `cached_bytes`.
struct ClientCounters {
  // Requests to metadata partitions, without retries. Includes the next two counts.
  std::uint64_t request_count = 0;
  std::uint64_t renewal_count = 0;          // Requests that only renew the lease of the cache.
  std::uint64_t acknowledgement_count = 0;  // Requests that only acknowledge recalls.
  std::uint64_t hit_count = 0;              // Queries that the cache has answered.
  std::uint64_t recall_count = 0;           // Items that servers have taken back.
  std::uint64_t eviction_count = 0;         // Objects that were dropped for lack of memory.
  std::uint64_t cached_bytes = 0;
};

}  // namespace tetherfs
