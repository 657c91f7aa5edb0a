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
    void operator()(TransferLimiter* limiter) const { limiter->release_slot(); }
  };

 public:
  // Counts as one transfer until it is reset or destroyed.
  using Slot = std::unique_ptr<TransferLimiter, SlotReleaser>;

  explicit TransferLimiter(const ReplicationOptions& options)
      : max_transfer_count_(options.max_concurrent_snapshots),
        rate_(options.snapshot_bytes_per_second) {}

  // Returns null at the limit.
  [[nodiscard]] Slot try_acquire_slot() {
    const std::scoped_lock lock(mutex_);
    if (transfer_count_ == max_transfer_count_) return nullptr;
    ++transfer_count_;
    return Slot(this);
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
  void release_slot() {
    const std::scoped_lock lock(mutex_);
    --transfer_count_;
  }

  const std::uint32_t max_transfer_count_;
  runtime::RateLimiter rate_;
  mutable std::mutex mutex_;
  std::uint32_t transfer_count_ = 0;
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
