#include "server/relay/offload_policy.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kIntervalLength = std::chrono::milliseconds(100);
constexpr std::uint64_t kRequestsPerClockReading = 16;
constexpr std::uint64_t kMinImbalanceFactor = 3;

}  // namespace

OffloadPolicy::OffloadPolicy(runtime::EventLoop& loop, std::span<ShardRequestCount> request_counts,
                             ShardIndex shard, std::uint32_t min_busy_percent)
    : loop_(loop),
      request_counts_(request_counts),
      shard_(shard),
      min_busy_percent_(min_busy_percent),
      interval_start_time_(loop.get_monotonic_time()),
      start_request_counts_(request_counts.size()) {}

void OffloadPolicy::count_request() {
  const auto count = request_counts_[shard_].value.fetch_add(1, std::memory_order_relaxed);
  if (count % kRequestsPerClockReading != 0 || request_counts_.size() == 1) return;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  if (now - interval_start_time_ >= kIntervalLength) end_interval(now);
}

void OffloadPolicy::end_interval(runtime::MonotonicTime now) {
  std::uint64_t own_count = 0;
  std::uint64_t max_other_count = 0;
  for (ShardIndex shard = 0; shard < request_counts_.size(); ++shard) {
    const std::uint64_t total = request_counts_[shard].value.load(std::memory_order_relaxed);
    std::uint64_t& count = shard == shard_ ? own_count : max_other_count;
    count = std::max(count, total - std::exchange(start_request_counts_[shard], total));
  }
  const runtime::Duration length = now - std::exchange(interval_start_time_, now);
  const runtime::Duration total_busy_time = loop_.get_busy_time();
  const auto busy_time = total_busy_time - std::exchange(start_busy_time_, total_busy_time);
  // The busy time is counted when an iteration ends, so it can exceed the interval's length.
  const std::int64_t busy_percent = std::min<std::int64_t>(100 * busy_time / length, 99);
  is_offloading_ = own_count > kMinImbalanceFactor * max_other_count &&
                   busy_percent >= (is_offloading_ ? min_busy_percent_ / 2 : min_busy_percent_);
  if (is_offloading_) hit_probe<"server.shard_offloaded_its_clients">();
}

}  // namespace tetherfs::server
