#include "server/recovery/corruption_restart.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/corruption.h"
#include "control/cluster_health.h"
#include "protocol/cluster_map.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr std::chrono::seconds kRequestTimeout(1);
constexpr std::chrono::seconds kSlotDuration(3);

// In a group of two, the other replica has every committed entry. An only replica is never rebuilt.
// Missing chunks do not count: a rebuild keeps the chunk files, and a lost chunk would block it.
// A drained server may stop at any time.
bool can_rebuild_replica(const control::ClusterHealth& health, const control::GroupHealth& group,
                         ServerId server) {
  if (!protocol::has_replica_on(group.placement, server)) return true;
  const int replica_count = group.placement.servers_size();
  const auto other_count = std::ranges::count_if(group.caught_up_servers, [&](std::uint32_t id) {
    const control::ServerHealth* peer = health.find_server(ServerId{id});
    return ServerId{id} != server && peer != nullptr && !peer->status.is_recovering() &&
           peer->info.drained_start_id() == 0;
  });
  return other_count >= (replica_count == 2 ? 1 : replica_count / 2 + 1);
}

Task<control::ClusterHealth> query_health(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                          rpc::SharedClusterMap map) {
  return control::query_cluster_health(loop, pool, std::move(map),
                                       loop.get_monotonic_time() + kRequestTimeout,
                                       control::Counters::kOmit);
}

// Until a forced recovery is final, the quarantine may have the only copy of the discarded entries.
bool is_quarantine_redundant(const control::ClusterHealth& health, ServerId server) {
  const Term final_term = health.map->coding().collectable_recovery_term();
  const auto is_intact = [&](const control::GroupHealth& group) {
    return group.leader && group.leader->membership().recovery_term() <= final_term &&
           group.placement.recovery_term() <= final_term &&
           can_rebuild_replica(health, group, server);
  };
  return !health.groups.empty() && (health.map->recovery_epoch() == 0 || final_term != 0) &&
         std::ranges::all_of(health.groups, is_intact) &&
         std::ranges::none_of(health.servers, [](const control::ServerHealth& peer) {
           return peer.status.has_store_corruption();
         });
}

}  // namespace

Task<void> restart_after_latent_corruption(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                           rpc::Router& router, ServerId server) {
  while (true) {
    const auto time = loop.get_wall_time().time_since_epoch();
    const std::uint64_t slot_index = time / kSlotDuration + 1;
    co_await runtime::sleep_for(loop, kSlotDuration - time % kSlotDuration);
    if (!has_latent_corruption()) continue;
    rpc::SharedClusterMap map = router.get_cluster_map();
    const int server_index = static_cast<int>(slot_index % map->servers_size());
    if (ServerId{map->servers(server_index).id()} != server) continue;
    const control::ClusterHealth health = co_await query_health(loop, pool, std::move(map));
    if (std::ranges::all_of(health.groups, [&](const control::GroupHealth& group) {
          return can_rebuild_replica(health, group, server);
        })) {
      report_corruption(
          "rebuilding the corrupt store: its groups are in sync on the other servers");
    }
  }
}

Task<void> release_blocking_quarantine(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                       rpc::Router& router, ServerId server,
                                       std::function<bool()> is_recovery_blocked,
                                       std::function<void()> remove_quarantine) {
  // A compaction can fill the disk for a moment, so one sample does not suffice.
  bool was_blocked = false;
  while (true) {
    co_await runtime::sleep_for(loop, kSlotDuration);
    const bool is_blocked = is_recovery_blocked();
    if (!std::exchange(was_blocked, is_blocked) || !is_blocked) continue;
    if (is_quarantine_redundant(co_await query_health(loop, pool, router.get_cluster_map()),
                                server))
      co_return remove_quarantine();
  }
}

}  // namespace tetherfs::server
