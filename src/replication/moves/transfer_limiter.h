#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>

#include "replication/options.h"
#include "runtime/event_loop.h"
#include "runtime/rate_limiter.h"

namespace tetherfs::replication {

// Limits the number and the total rate of a server's snapshots in one direction. Thread-safe.
class TransferLimiter {
  struct SlotReleaser {
    void operator()(TransferLimiter* limiter) const { limiter->release_slot(disk_bytes); }

    std::uint64_t disk_bytes;
  };

 public:
  // Counts as one transfer until it is reset or destroyed.
  using Slot = std::unique_ptr<TransferLimiter, SlotReleaser>;

  explicit TransferLimiter(const ReplicationOptions& options)
      : max_transfer_count_(options.max_concurrent_snapshots),
        rate_(options.snapshot_bytes_per_second) {}

  // Returns null at the limit, or if the transfers together could need more than `free_bytes` of
  // the disk. This one needs `disk_bytes`.
  [[nodiscard]] Slot try_acquire_slot(std::uint64_t disk_bytes = 0, std::uint64_t free_bytes = 0) {
    const std::scoped_lock lock(mutex_);
    if (transfer_count_ == max_transfer_count_ || disk_bytes_ + disk_bytes > free_bytes)
      return nullptr;
    ++transfer_count_;
    disk_bytes_ += disk_bytes;
    return {this, {disk_bytes}};
  }

  [[nodiscard]] std::uint32_t get_transfer_count() const {
    const std::scoped_lock lock(mutex_);
    return transfer_count_;
  }

  // Returns how long `byte_count` bytes must wait for their turn.
  [[nodiscard]] runtime::Duration reserve_bandwidth(runtime::MonotonicTime now,
                                                    std::size_t byte_count) {
    return rate_.reserve_bandwidth(now, byte_count);
  }

 private:
  void release_slot(std::uint64_t disk_bytes) {
    const std::scoped_lock lock(mutex_);
    disk_bytes_ -= disk_bytes;
    --transfer_count_;
  }

  const std::uint32_t max_transfer_count_;
  runtime::RateLimiter rate_;
  mutable std::mutex mutex_;
  std::uint32_t transfer_count_ = 0;
  std::uint64_t disk_bytes_ = 0;
};

// What all shards of a server share.
struct SnapshotLimiters {
  explicit SnapshotLimiters(const ReplicationOptions& options)
      : outbound(options), inbound(options), digests(options.digest_bytes_per_second) {}

  TransferLimiter outbound;
  TransferLimiter inbound;
  runtime::RateLimiter digests;
  // Until then, an inbound snapshot counts as waiting for space.
  std::atomic<runtime::MonotonicTime> space_wait_end_time = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::replication
