#pragma once

#include <chrono>
#include <cstddef>

#include "metadata/leases/lease_sessions.h"

namespace tetherfs::metadata {

inline constexpr runtime::Duration kCountingPeriod = std::chrono::seconds(2);

// Returns how many clients within that period make a partition hot.
[[nodiscard]] std::size_t compute_hot_client_count(const ShardContext& shard);

// Counts the clients that have used their grants within the last 2 to 4 s.
class CacheUserCounter {
 public:
  // `client_count` is 1 unless `session` is that of a relay.
  void record_use(LeaseSession& session, std::size_t client_count, runtime::MonotonicTime now);
  [[nodiscard]] std::size_t count_clients(runtime::MonotonicTime now);

 private:
  void advance_period(runtime::MonotonicTime now);

  runtime::MonotonicTime period_start_time_ = runtime::MonotonicTime::min();
  std::size_t client_count_ = 0;  // In this period.
  std::size_t previous_client_count_ = 0;
};

// Decides for one term whether the clients of a partition should use relays. See "Hot partitions"
// in docs/leases.md.
class HotnessTracker {
 public:
  HotnessTracker(const ShardContext& shard, GroupId partition)
      : shard_(shard), partition_(partition) {}

  void record_request(LeaseSession& session, const proto::LeaseRequest& lease);
  [[nodiscard]] bool is_partition_hot();

 private:
  const ShardContext& shard_;
  const GroupId partition_;
  CacheUserCounter users_;
  runtime::MonotonicTime hot_end_time_ = runtime::MonotonicTime::min();
  runtime::MonotonicTime relay_request_time_ = runtime::MonotonicTime::min();
  // Until then, the clients that return after a pause are being counted, and keep their relays.
  runtime::MonotonicTime recount_end_time_ = runtime::MonotonicTime::min();
};

}  // namespace tetherfs::metadata
