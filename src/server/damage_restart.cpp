#include "server/damage_restart.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/damage.h"
#include "control/cluster_health.h"
#include "protocol/cluster_map.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr std::chrono::seconds kRequestTimeout(1);
constexpr std::chrono::seconds kSlotDuration(3);

// A group of one or two replicas has no majority without `server`, so all others suffice.
// Missing chunks do not count: a rebuild keeps the chunk files, and a lost chunk would block it.
bool can_rebuild_replica(const control::ClusterHealth& health, const control::GroupHealth& group,
                         ServerId server) {
  if (!protocol::has_replica_on(group.placement, server)) return true;
  const int replica_count = group.placement.servers_size();
  const auto other_count = std::ranges::count_if(group.caught_up_servers, [&](std::uint32_t id) {
    const control::ServerHealth* peer = health.find_server(ServerId{id});
    return ServerId{id} != server && peer != nullptr && !peer->status.is_recovering();
  });
  return other_count >= std::min(replica_count - 1, replica_count / 2 + 1);
}

}  // namespace

Task<void> restart_after_latent_damage(runtime::EventLoop& loop, rpc::ConnectionPool& pool,
                                       rpc::Router& router, ServerId server) {
  while (true) {
    const auto time = loop.get_wall_time().time_since_epoch();
    const std::uint64_t slot_index = time / kSlotDuration + 1;
    co_await runtime::sleep_for(loop, kSlotDuration - time % kSlotDuration);
    if (!has_latent_damage()) continue;
    rpc::SharedClusterMap map = router.get_cluster_map();
    const int server_index = static_cast<int>(slot_index % map->servers_size());
    if (ServerId{map->servers(server_index).id()} != server) continue;
    const control::ClusterHealth health = co_await control::query_cluster_health(
        loop, pool, std::move(map), loop.get_monotonic_time() + kRequestTimeout,
        control::Counters::kOmit);
    if (std::ranges::all_of(health.groups, [&](const control::GroupHealth& group) {
          return can_rebuild_replica(health, group, server);
        })) {
      report_damage("rebuilding the damaged store: its groups are in sync on the other servers");
    }
  }
}

}  // namespace tetherfs::server
