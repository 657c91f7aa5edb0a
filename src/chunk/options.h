#pragma once

#include <chrono>
#include <cstddef>
#include <vector>

#include "base/limits.h"
#include "chunk/fetch_window.h"
#include "runtime/event_loop.h"
#include "runtime/rate_limiter.h"

namespace tetherfs::chunk {

// The threads that a server's chunk groups share. Neither list is empty. Reads have their own, so
// that they do not wait for syncs.
struct Executors {
  std::vector<runtime::Executor*> writers;
  std::vector<runtime::Executor*> readers;
};

struct ServiceOptions {
  // Limits on the bytes in flight on one shard, above which a request gets Error::kOverloaded: for
  // the chunks that it distributes as a leader, that wait for its disk, and that it reads.
  std::size_t max_write_bytes = 128 * kMebibyte;
  std::size_t max_store_bytes = 384 * kMebibyte;
  std::size_t max_read_bytes = 128 * kMebibyte;
  // The window of WriteAdmission, divided among the shards of the server. Each gets at least the
  // second value.
  std::size_t write_window_bytes = 64 * kMebibyte;
  std::size_t min_shard_write_window_bytes = 16 * kMebibyte;
  // Once a chunk is on a majority, the leader waits this long for the other replicas. After that it
  // frees the bytes, and those replicas fetch the chunk.
  runtime::Duration remaining_copy_timeout = std::chrono::seconds(2);
  // A replica waits this long before it fetches a chunk, in case the leader's copy is on its way.
  runtime::Duration fetch_delay = std::chrono::milliseconds(500);
  // A replica waits this long for an unavailable server that is lost or being removed, before it
  // records a chunk as lost that no other server can supply.
  runtime::Duration lost_chunk_delay = std::chrono::minutes(1);
  // For the whole server.
  std::size_t fetch_bytes_per_second = 256 * kMebibyte;
  // A replica verifies each of its chunk files once in this period.
  runtime::Duration scrub_period = std::chrono::weeks(1);
  // For the whole server. It also limits a pass that an administrator has started.
  std::size_t scrub_bytes_per_second = 128 * kMebibyte;
};

// The shards of a server share these.
struct RateLimiters {
  explicit RateLimiters(const ServiceOptions& options)
      : fetch(options.fetch_bytes_per_second), scrub(options.scrub_bytes_per_second) {}

  runtime::RateLimiter fetch;
  FetchWindow fetch_window;
  runtime::RateLimiter scrub;
};

}  // namespace tetherfs::chunk
