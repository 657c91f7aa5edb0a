#include "control/server_states.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/probe.h"
#include "control/coding_policy.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/server_timeout.h"

namespace tetherfs::control {
namespace {

using proto::ServerInfo;

bool is_ready(const proto::ClusterMap& map, const ServerInfo& server,
              const ServerObservation& observed, const ControlOptions& options) {
  if (!observed.is_reachable || observed.feature_version < map.feature_version()) return false;
  switch (server.state()) {
    case ServerInfo::JOINING:
      return true;
    case ServerInfo::DRAINED:
      return observed.start_id != server.drained_start_id();
    case ServerInfo::LOST:
      return observed.duration >= options.rejoin_delay && !observed.stall_duration;
    default:
      return false;
  }
}

void activate_servers(proto::ClusterMap& map, const ClusterObservation& observation,
                      const ControlOptions& options) {
  for (ServerInfo& server : *map.mutable_servers()) {
    const ServerObservation& observed = observation.get_server(server.id());
    if (observed.is_reachable && observed.start_id != server.drained_start_id())
      server.clear_drained_start_id();
    if (!is_ready(map, server, observed, options)) continue;
    if (server.state() == ServerInfo::JOINING) insert_into_ring(map, server);
    if (server.state() == ServerInfo::LOST) hit_probe<"control.lost_server_rejoined">();
    if (server.state() == ServerInfo::DRAINED) hit_probe<"control.drain_ended_by_restart">();
    server.set_state(server.drained_start_id() == 0 ? ServerInfo::ACTIVE : ServerInfo::DRAINED);
  }
}

// A voter whose data directory is stalled keeps its groups from deleting fragments.
bool has_timed_out(const proto::ClusterMap& map, const ServerInfo& server,
                   const ServerObservation& observed) {
  const std::optional<runtime::Duration> outage =
      observed.is_reachable ? observed.stall_duration : observed.duration;
  return outage >= protocol::get_lost_server_timeout(map, server);
}

// Returns, by server id, whether the server has replicas of which none can be replaced.
std::vector<bool> find_irreplaceable_servers(const proto::ClusterMap& map,
                                             const ClusterObservation& observation) {
  const Topology topology(map, observation);
  std::vector<bool> is_irreplaceable(topology.get_id_limit());
  std::vector<bool> has_replaceable_replica(topology.get_id_limit());
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    for (const std::uint32_t server : group->servers()) {
      if (has_replaceable_replica[server]) continue;
      // A stalled server is usable, but cannot replace itself.
      const ServerList others = exclude_server(group->servers(), server);
      const auto is_replacement = [&](std::uint32_t candidate) {
        return candidate != server && topology.can_join(candidate, others);
      };
      has_replaceable_replica[server] = observation.get_group(group->group()).has_leader() &&
                                        std::ranges::any_of(map.ring(), is_replacement);
      is_irreplaceable[server] = !has_replaceable_replica[server];
    }
  }
  return is_irreplaceable;
}

void declare_lost_servers(proto::ClusterMap& map, const ClusterObservation& observation) {
  int reachable_margin = 0;
  int stalled_count = 0;
  std::vector<ServerInfo*> candidates;
  for (ServerInfo& server : *map.mutable_servers()) {
    const ServerObservation& observed = observation.get_server(server.id());
    if (!is_permanent(server)) continue;
    reachable_margin += observed.is_reachable ? 1 : -1;
    stalled_count += observed.is_reachable && observed.stall_duration ? 1 : 0;
    if (has_timed_out(map, server, observed)) candidates.push_back(&server);
  }
  // A stalled server is given up only beside a majority that works.
  if (reachable_margin <= 2 * stalled_count) {
    std::erase_if(candidates, [&](const ServerInfo* server) {
      return observation.get_server(server->id()).is_reachable;
    });
  }
  if (candidates.empty() || reachable_margin <= 0) return;

  const std::vector<bool> is_irreplaceable = find_irreplaceable_servers(map, observation);
  for (ServerInfo* server : candidates) {
    if (is_irreplaceable[server->id()]) {
      hit_probe<"control.irreplaceable_server_kept">();
      continue;
    }
    hit_probe<"control.server_declared_lost">();
    server->set_state(ServerInfo::LOST);
    server->clear_drained_start_id();
  }
}

void erase_removed_servers(proto::ClusterMap& map, const ClusterObservation& observation) {
  std::vector<bool> is_removed(map.last_server_id() + 1);
  for (const ServerInfo& server : map.servers()) {
    // An old disk may retain replicas that the map does not list, and that a forced recovery needs.
    const ServerObservation& observed = observation.get_server(server.id());
    is_removed[server.id()] = server.state() == ServerInfo::REMOVING &&
                              !(observed.is_reachable && observed.is_recovering) &&
                              !may_hold_fragments(map, observation, server.id(), map.version() - 1);
  }
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    for (const proto::ReplicaIdentity& replica : group->replicas())
      is_removed[replica.server()] = false;
  }
  auto& servers = *map.mutable_servers();
  servers.erase(std::remove_if(servers.begin(), servers.end(),
                               [&](const ServerInfo& server) { return is_removed[server.id()]; }),
                servers.end());
  auto& ring = *map.mutable_ring();
  ring.erase(std::remove_if(ring.begin(), ring.end(),
                            [&](std::uint32_t server) { return is_removed[server]; }),
             ring.end());
}

}  // namespace

void update_server_states(proto::ClusterMap& map, const ClusterObservation& observation,
                          const ControlOptions& options) {
  activate_servers(map, observation, options);
  declare_lost_servers(map, observation);
  erase_removed_servers(map, observation);
}

}  // namespace tetherfs::control
