#include "server/relay/hotness_predictor.h"

#include <algorithm>

#include "metadata/leases/hotness.h"

namespace tetherfs::server {

void HotnessPredictor::record_lookup(const metadata::ShardContext& shard, GroupId partition,
                                     proto::Response& response) {
  const proto::Entry& entry = response.query().lookup().entry();
  const ObjectId directory{entry.id()};
  // Without a grant, one client could repeat the lookup.
  if (partition != kRootPartition || entry.type() != to_underlying(ObjectType::kDirectory) ||
      get_partition(directory) == partition ||
      std::ranges::none_of(response.lease().grants(), [&](const proto::Grant& grant) {
        return grant.entry().id() == entry.id();
      })) {
    return;
  }
  if (const runtime::MonotonicTime now = shard.loop.get_monotonic_time();
      now >= period_start_time_ + metadata::kCountingPeriod) {
    period_start_time_ = now;
    lookup_counts_.clear();
  }
  constexpr std::size_t kMinLookupCount = 2;
  const std::size_t lookup_count = ++lookup_counts_[directory];
  if (lookup_count < kMinLookupCount ||
      lookup_count * shard.cluster_map.servers_size() < metadata::compute_hot_client_count(shard)) {
    return;
  }
  proto::LeaseUpdate& prediction = *response.add_batched_leases();
  prediction.set_partition(to_underlying(get_partition(directory)));
  prediction.set_uses_relays(true);
}

}  // namespace tetherfs::server
