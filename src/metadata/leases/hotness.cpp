#include "metadata/leases/hotness.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/features.h"
#include "protocol/relay.h"

namespace tetherfs::metadata {
namespace {

// Beyond this size the threshold grows with the cluster, because relays with few clients would send
// more requests than those.
constexpr std::size_t kBaseServerCount = 16;
// A hot partition stays so with this fraction of the threshold.
constexpr std::size_t kHysteresisDivisor = 4;
// After a partition was hot, a pause of all its clients for up to this long does not make it cold.
constexpr runtime::Duration kMaxPauseDuration = std::chrono::hours(1);

}  // namespace

std::size_t compute_hot_client_count(const ShardContext& shard) {
  return shard.options.hot_session_count *
         std::max<std::size_t>(shard.cluster_map.servers_size(), kBaseServerCount) /
         kBaseServerCount;
}

void CacheUserCounter::advance_period(runtime::MonotonicTime now) {
  if (now < period_start_time_ + kCountingPeriod) return;
  previous_client_count_ = now < period_start_time_ + 2 * kCountingPeriod ? client_count_ : 0;
  client_count_ = 0;
  period_start_time_ = now;
}

void CacheUserCounter::record_use(LeaseSession& session, std::size_t client_count,
                                  runtime::MonotonicTime now) {
  advance_period(now);
  if (session.cache_use_time < period_start_time_) session.counted_client_count = 0;
  session.cache_use_time = now;
  if (client_count <= session.counted_client_count) return;
  client_count_ += client_count - session.counted_client_count;
  session.counted_client_count = client_count;
}

std::size_t CacheUserCounter::count_clients(runtime::MonotonicTime now) {
  advance_period(now);
  return std::max(client_count_, previous_client_count_);
}

void HotnessTracker::record_request(LeaseSession& session, const proto::LeaseRequest& lease) {
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  if (!lease.is_relay()) {
    if (lease.uses_cache()) users_.record_use(session, 1, now);
    return;
  }
  users_.record_use(session, lease.client_count(), now);
  // The partition was hot in the previous term.
  if (hot_end_time_ == runtime::MonotonicTime::min()) {
    hot_end_time_ = now + shard_.options.cooling_duration;
  }
  if (std::exchange(relay_request_time_, now) + kCountingPeriod < now &&
      now < hot_end_time_ + kMaxPauseDuration) {
    recount_end_time_ = now + std::min(kCountingPeriod, shard_.options.cooling_duration);
  }
}

bool HotnessTracker::is_partition_hot() {
  const proto::ClusterMap& map = shard_.cluster_map;
  if (!protocol::is_feature_active(map, protocol::Feature::kRelayCaches)) return false;
  if (protocol::is_always_hot(partition_, map.servers_size())) return true;
  const runtime::MonotonicTime now = shard_.loop.get_monotonic_time();
  const std::size_t threshold = compute_hot_client_count(shard_);
  const bool is_recounting = now < recount_end_time_;
  const bool was_hot = is_recounting || now < hot_end_time_;
  if (users_.count_clients(now) * (was_hot ? kHysteresisDivisor : 1) >= threshold) {
    hot_end_time_ = now + shard_.options.cooling_duration;
  }
  return is_recounting || now < hot_end_time_;
}

}  // namespace tetherfs::metadata
