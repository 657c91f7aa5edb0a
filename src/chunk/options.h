#pragma once

#include <chrono>
#include <cstddef>
#include <vector>

#include "base/units.h"
#include "runtime/event_loop.h"

namespace tetherfs::chunk {

// The threads of one disk. Neither list is empty. Reads have their own, so that they do not wait
// for syncs.
struct Executors {
  std::vector<runtime::Executor*> writers;
  std::vector<runtime::Executor*> readers;
  // For listings and evacuation. Its delays are no stalls. If null, `readers` do that work.
  runtime::Executor* background = nullptr;
};

// Limits on the background work of one disk.
struct DiskRates {
  std::size_t repair_bytes_per_second;
  // It also limits a pass that an administrator has started.
  std::size_t scrub_bytes_per_second;
  // A small file costs seeks, which the limit on repairs counts as this many bytes.
  std::size_t min_repair_bytes = 0;
};

struct ServiceOptions {
  // Limits on the bytes in flight on one shard, above which a request gets Error::kOverloaded: for
  // the chunks that it distributes as a leader, that wait for its disk, and that it reads.
  std::size_t max_write_bytes = 128 * kMebibyte;
  std::size_t max_store_bytes = 384 * kMebibyte;
  std::size_t max_read_bytes = 128 * kMebibyte;
  // Bounds the concurrent fetches of one shard, each of which counts as a chunk of maximum size.
  std::size_t max_fetch_bytes = 128 * kMebibyte;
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
  // A replica verifies each of its chunk files once in this period.
  runtime::Duration scrub_period = std::chrono::weeks(1);
  // The period with which a leader polls the disks, and looks for stripes to make or to repair.
  runtime::Duration coding_interval = std::chrono::seconds(1);
  // The stripes that a server holds in memory, divided among its shards.
  std::size_t max_conversion_bytes = 256 * kMebibyte;
  std::size_t max_stripe_repair_bytes = 512 * kMebibyte;
  // The fragments that one shard holds in memory for the reads of clients.
  std::size_t max_decode_bytes = 192 * kMebibyte;
  DiskRates builtin_disk_rates{256 * kMebibyte, 128 * kMebibyte};
  DiskRates data_disk_rates{40 * kMebibyte, 40 * kMebibyte, 256 * kKibibyte};
  // A data disk with this many bytes waiting to be written gets chunks only if no other takes them.
  std::size_t max_disk_queue_bytes = 64 * kMebibyte;
  // Reads and new chunks bypass a data disk while an operation has been blocked for this long.
  runtime::Duration disk_stall_delay = std::chrono::seconds(1);
  // After this long, its chunks count as missing.
  runtime::Duration disk_timeout = std::chrono::minutes(1);
};

}  // namespace tetherfs::chunk
