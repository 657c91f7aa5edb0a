#include "server/recovery/shard_recovery.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "control/cluster_health.h"
#include "control/map_validation.h"
#include "control/trust_policy.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kRequestTimeout = std::chrono::seconds(1);
constexpr runtime::Duration kPollInterval = std::chrono::milliseconds(20);
constexpr runtime::Duration kHealthPollInterval = std::chrono::milliseconds(500);

// Returns a request that adds something of `backup` that `map` lacks, if there is any.
std::optional<proto::Request> find_lost_change(const proto::ServerBackup& backup,
                                               const proto::ClusterMap& map) {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  proto::ClusterMap merged = map;
  if (control::add_trust_policy(backup.trust_policy(), merged) &&
      merged.version() > map.version()) {
    *request.mutable_add_trust_policy() = backup.trust_policy();
  } else if (backup.last_server_id() > map.last_server_id()) {
    request.mutable_change_membership()->set_min_last_server_id(backup.last_server_id());
  } else {
    return std::nullopt;
  }
  return request;
}

// Returns true once the Router has a confirmed map that lacks nothing of `backup`.
Task<bool> confirm_map(runtime::EventLoop& loop, rpc::Router& router,
                       const proto::ServerBackup& backup) {
  const runtime::MonotonicTime deadline = loop.get_monotonic_time() + kRequestTimeout;
  if (!co_await router.fetch_current_map(deadline)) co_return false;
  std::optional<proto::Request> request = find_lost_change(backup, *router.get_cluster_map());
  if (!request) co_return true;
  // A leader of an earlier release refuses, and the recovery must not wait for its upgrade.
  const Result<proto::Response> response = co_await router.call(std::move(*request), deadline);
  co_return response && !response->change_membership().refusal().empty();
}

// Returns the map that the control group of `server` confirms, if that is of a sibling history.
// The Router would follow such a map only if it has discarded the history of `stored_map`.
Task<rpc::SharedClusterMap> fetch_sibling_map(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                              ServerId server,
                                              const proto::ClusterMap& stored_map) {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_get_cluster_map()->set_from_control_group(true);
  const Result<proto::Response> response =
      co_await pool.call(pool.get_endpoint(server, kControlGroup), request,
                         loop.get_monotonic_time() + kRequestTimeout);
  if (!response ||
      !protocol::are_siblings(response->cluster_map().history(), stored_map.history()) ||
      !control::is_map_valid(response->cluster_map(), stored_map.parameters())) {
    co_return nullptr;
  }
  co_return std::make_shared<const proto::ClusterMap>(response->cluster_map());
}

// True if each group that has a retained replica in `replicas` needs no forced recovery, and the
// map reflects its last one.
Task<bool> can_delete_retained_replicas(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                        const proto::ClusterMap& stored_map,
                                        const replication::ReplicaManager& replicas) {
  const auto is_retained = [&](const proto::GroupPlacement* group) {
    return replicas.has_unlisted_replica(GroupId{group->group()});
  };
  if (std::ranges::none_of(protocol::list_groups(stored_map), is_retained)) co_return true;
  const control::ClusterHealth health = co_await control::query_cluster_health(
      loop, pool, std::make_shared<const proto::ClusterMap>(stored_map),
      loop.get_monotonic_time() + kRequestTimeout, control::Counters::kOmit);
  co_return std::ranges::all_of(health.groups, [&](const control::GroupHealth& group) {
    return !is_retained(&group.placement) ||
           (group.is_available() &&
            group.leader->membership().recovery_term() == group.placement.recovery_term());
  });
}

}  // namespace

Task<void> recover_shard(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
                         const proto::ClusterMap& stored_map, const proto::ServerBackup& backup,
                         replication::ReplicaManager& replicas, DiskStateFile& disk_state,
                         rpc::Router::MapHandler store_map) {
  co_await runtime::sleep_for(loop, kPollInterval);
  for (int attempt_count = 0; !co_await confirm_map(loop, router, backup); ++attempt_count) {
    co_await runtime::sleep_for(loop, kPollInterval);
    // The first history has no siblings.
    if (stored_map.history().chain().empty()) continue;
    const ServerId server{stored_map.servers(attempt_count % stored_map.servers_size()).id()};
    if (auto map = co_await fetch_sibling_map(loop, pool, server, stored_map))
      store_map(std::move(map));
  }
  store_map(router.get_cluster_map());
  const std::uint64_t current_version = router.get_cluster_map()->version();
  while (stored_map.version() < current_version) co_await runtime::sleep_for(loop, kPollInterval);
  while (!co_await can_delete_retained_replicas(loop, pool, stored_map, replicas)) {
    co_await runtime::sleep_for(loop, kHealthPollInterval);
  }
  co_await replicas.finish_recovery();
  disk_state.record_shard_recovered();
}

}  // namespace tetherfs::server
