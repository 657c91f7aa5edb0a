#include "server/relay/lease_relay.h"

#include <chrono>
#include <utility>

#include "base/error_table.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/lease.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kBatchTimeout = std::chrono::milliseconds(400);
// With one batch in flight, this bounds the requests that a shard sends to a leader.
constexpr runtime::Duration kBatchDelay = std::chrono::milliseconds(3);
constexpr std::size_t kMaxBatchSize = 4096;

}  // namespace

LeaseRelay::Updates LeaseRelay::extend_leases(proto::Request& request) {
  Updates updates;
  if (std::cmp_less_equal(request.lease_extensions_size(), protocol::kMaxLeaseExtensions)) {
    for (const proto::LeaseRequest& lease : request.lease_extensions()) {
      if (auto update = extend_lease(lease, rpc::ConnectionId{request.connection_id()}, {})) {
        updates.Add(std::move(*update));
      }
    }
  }
  request.clear_lease_extensions();
  start_due_fetches();
  return updates;
}

std::optional<proto::LeaseUpdate> LeaseRelay::extend_lease(const proto::LeaseRequest& lease,
                                                           rpc::ConnectionId connection,
                                                           runtime::Duration min_duration) {
  const proto::ClusterMap& map = *router_.get_cluster_map();
  if (!protocol::are_leases_enabled(map) || lease.closes_session() ||
      std::cmp_greater_equal(lease.partition(), map.partitions_size())) {
    return std::nullopt;
  }
  // The leader's margin for clock drift covers the time on this clock and that on the client's.
  const runtime::Duration duration =
      batch_renewals_.extend_lease(lease, connection, runtime::LeaseTime::read_clocks(loop_));
  if (duration <= min_duration) return std::nullopt;
  hit_probe<"lease.extended_by_batch_renewal">();
  ++extension_count_;
  proto::LeaseUpdate update;
  update.set_partition(lease.partition());
  *update.mutable_session() = lease.session();
  update.set_lease_microseconds(
      static_cast<std::uint32_t>(duration / std::chrono::microseconds(1)));
  update.set_is_hot(true);
  return update;
}

void LeaseRelay::start_due_fetches() {
  for (proto::Request& fetch : batch_renewals_.take_due_fetches(loop_.get_monotonic_time())) {
    tasks_.spawn(fetch_batch_renewal(std::move(fetch)));
  }
}

Task<void> LeaseRelay::fetch_batch_renewal(proto::Request request) {
  const GroupId partition{request.group()};
  request.mutable_relay_leases()->set_server(to_underlying(server_));
  const auto send_time = runtime::LeaseTime::read_clocks(loop_);
  const auto response = co_await router_.call(
      std::move(request), send_time.monotonic + BatchRenewalCache::kFetchTimeout);
  if (!response) co_return;
  batch_renewals_.store_batch_renewal(partition, response->relay_leases().batch_renewal(),
                                      send_time);
}

Task<proto::Response> LeaseRelay::handle_update(const proto::Request& request) {
  proto::Response response;
  if (request.leases().empty()) co_return response;
  const proto::LeaseRequest& lease = request.leases(0);
  if (request.leases_size() > 1 || !lease.released_items().empty() || lease.accepts_grants() ||
      !is_partition(GroupId{lease.partition()})) {
    response.set_error(to_underlying(Error::kInvalidArgument));
    co_return response;
  }
  const rpc::ConnectionId connection{request.connection_id()};
  if (lease.renews_lease()) {
    auto extension = extend_lease(lease, connection, protocol::kLeaseExtensionMargin);
    start_due_fetches();
    if (extension) {
      *response.mutable_lease() = std::move(*extension);
      co_return response;
    }
  }
  auto update = co_await add_to_batch(lease, connection).get_future();
  response.set_error(encode_status(update));
  if (update && update->has_session()) *response.mutable_lease() = std::move(*update);
  if (const auto leader = router_.get_cached_leader(GroupId{lease.partition()}); leader && update) {
    response.set_leader_hint(to_underlying(*leader));
  }
  co_return response;
}

LeaseRelay::UpdatePromise LeaseRelay::add_to_batch(const proto::LeaseRequest& lease,
                                                   rpc::ConnectionId connection) {
  UpdatePromise result(loop_);
  const auto [entry, is_first] = next_batches_.try_emplace(GroupId{lease.partition()});
  Batch& batch = entry->second;
  if (batch.results.size() == kMaxBatchSize) {
    result.set_value(Error::kOverloaded);
    return result;
  }
  proto::LeaseRequest& added_lease = *batch.request.add_leases() = lease;
  added_lease.DiscardUnknownFields();  // They could make the batch exceed a frame.
  batch.request.add_lease_connections(to_underlying(connection));
  batch.results.push_back(result);
  if (is_first) tasks_.spawn(send_batches(entry->first));
  return result;
}

Task<void> LeaseRelay::send_batches(GroupId partition) {
  while (!next_batches_.at(partition).results.empty()) {
    Batch batch = std::exchange(next_batches_.at(partition), {});
    proto::Request request;
    request.set_group(to_underlying(partition));
    batch.request.set_server(to_underlying(server_));
    *request.mutable_relay_leases() = std::move(batch.request);
    auto response =
        co_await router_.call(std::move(request), loop_.get_monotonic_time() + kBatchTimeout);
    for (int index = 0; const UpdatePromise& result : batch.results) {
      if (response && index < response->relay_leases().updates_size()) {
        result.set_value(std::move(*response->mutable_relay_leases()->mutable_updates(index++)));
      } else {
        result.set_value(Error::kUnavailable);
      }
    }
    co_await runtime::sleep_for(loop_, kBatchDelay);
  }
  next_batches_.erase(partition);
}

}  // namespace tetherfs::server
