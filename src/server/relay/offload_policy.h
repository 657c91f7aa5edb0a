#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "runtime/event_loop.h"

namespace tetherfs::server {

// The requests that one shard has executed. Only that shard writes it.
struct alignas(64) ShardRequestCount {
  std::atomic<std::uint64_t> value = 0;
};

// Decides whether one shard asks its clients to reach it through the server's other shards, which
// then pay for sockets, TLS and parsing. That costs more CPU time in total, so it needs a loop that
// is saturated and has far more requests than any other. See journal/hot-directory.md.
class OffloadPolicy {
 public:
  // `request_counts` has an element per shard of the server. Offloading starts when the loop is
  // busy for `min_busy_percent` of the time, and ends below half of that.
  OffloadPolicy(runtime::EventLoop& loop, std::span<ShardRequestCount> request_counts,
                ShardIndex shard, std::uint32_t min_busy_percent);

  void count_request();
  // For Response.prefers_relay.
  [[nodiscard]] bool prefers_relay() const {
    return is_offloading_ && loop_.get_monotonic_time() < interval_start_time_ + kMaxDecisionAge;
  }

 private:
  static constexpr runtime::Duration kMaxDecisionAge = std::chrono::seconds(1);

  void end_interval(runtime::MonotonicTime now);

  runtime::EventLoop& loop_;
  std::span<ShardRequestCount> request_counts_;
  ShardIndex shard_;
  std::uint32_t min_busy_percent_;
  // At the start of the current interval.
  runtime::MonotonicTime interval_start_time_;
  runtime::Duration start_busy_time_{};
  std::vector<std::uint64_t> start_request_counts_;
  bool is_offloading_ = false;
};

}  // namespace tetherfs::server
