#include "control/placement/planner.h"

#include <algorithm>
#include <chrono>
#include <limits>

#include "control/disk_states.h"
#include "control/lease_setting.h"
#include "control/placement/load_table.h"
#include "control/placement/replica_planner.h"
#include "control/placement/topology.h"
#include "control/server_states.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"

namespace tetherfs::control {
namespace {

// Added to the request rate of each group, so that leaders are balanced by count until a rate is
// high enough to matter.
constexpr double kBaseRequestsPerSecond = 1000;
// How long a new cluster waits for the feature version of an unreachable server.
constexpr runtime::Duration kInitialServerTimeout = std::chrono::seconds(5);

// Only a rebuild starts a move that adds no server and removes one. Its second move follows.
void finish_move(proto::GroupPlacement& placement, std::uint64_t map_version) {
  const proto::GroupMove finished = placement.move();
  protocol::finish_move(placement);
  if (finished.add_server() != 0 || finished.remove_server() == 0) return;
  proto::GroupMove move;
  move.set_version(map_version);
  move.set_add_server(finished.remove_server());
  protocol::start_move(placement, move);
}

void follow_memberships(proto::ClusterMap& map, const ClusterObservation& observation) {
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    const GroupObservation& observed = observation.get_group(group->group());
    proto::GroupPlacement& placement = *protocol::find_group(map, GroupId{group->group()});
    if (observed.forced_membership) {
      protocol::follow_forced_recovery(placement, *observed.forced_membership, map.version());
      map.set_recovery_version(map.version());
    } else if (placement.has_move() &&
               placement.move().version() == observed.completed_move_version) {
      finish_move(placement, map.version());
    }
  }
}

// Starts to remove the replica once a majority agrees and is in sync. Its server keeps the data
// until the removal is committed, and finish_move then adds a new replica.
void rebuild_diverged_replicas(proto::ClusterMap& map, const ClusterObservation& observation) {
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    const GroupObservation& observed = observation.get_group(group->group());
    const DigestComparison& digests = observed.digests;
    const auto intact_count = std::ranges::count_if(digests.agreeing_servers, [&](auto server) {
      return std::ranges::count(observed.in_sync_servers, server) > 0;
    });
    if (digests.diverged_servers.empty() || group->has_move() ||
        2 * intact_count <= group->servers_size()) {
      continue;
    }
    const std::uint32_t server = digests.diverged_servers.front();
    // A replica that replays the log to the same wrong digest would be rebuilt without end.
    const bool is_rebuilt = group->divergence().last_server() == server &&
                            group->divergence().last_scrub_index() == digests.index;
    if (is_rebuilt || std::ranges::count(group->servers(), server) == 0) continue;
    proto::GroupMove move;
    move.set_version(map.version());
    move.set_remove_server(server);
    proto::GroupPlacement& placement = *protocol::find_group(map, GroupId{group->group()});
    protocol::start_move(placement, move);
    proto::Divergence& divergence = *placement.mutable_divergence();
    divergence.set_replica_count(divergence.replica_count() + 1);
    divergence.set_last_server(server);
    divergence.set_last_scrub_index(digests.index);
  }
}

// An unreachable server may still run an earlier release, so it blocks the rise. A JOINING server
// does not: it has no replicas, and refuses to run with a map that it does not support. A server
// below kMinFeatureVersion does not either: it exchanges no Raft message with this release.
void raise_feature_version(proto::ClusterMap& map, const ClusterObservation& observation) {
  std::uint32_t version = std::numeric_limits<std::uint32_t>::max();
  for (const std::uint32_t id : map.ring()) {
    const ServerObservation& server = observation.get_server(id);
    version = std::min(version, server.is_reachable ? server.feature_version : 0);
  }
  map.set_feature_version(std::max({version, map.feature_version(), protocol::kMinFeatureVersion}));
}

bool is_new_cluster(const proto::ClusterMap& map) {
  return map.awaits_feature_version() && protocol::is_feature_version_pending(map);
}

// A new cluster has no data that an earlier release must open, so a server that stays unreachable
// keeps the version low only if a reachable one also reports less than kMaxFeatureVersion.
void choose_initial_feature_version(proto::ClusterMap& map, const ClusterObservation& observation) {
  bool supports_max_version = true;
  for (const std::uint32_t id : map.ring()) {
    const ServerObservation& server = observation.get_server(id);
    if (!server.is_reachable && server.duration < kInitialServerTimeout) return;
    supports_max_version &=
        server.feature_version == 0 || server.feature_version >= protocol::kMaxFeatureVersion;
  }
  const auto is_reachable = [&](std::uint32_t id) {
    return observation.get_server(id).is_reachable;
  };
  if (std::ranges::none_of(map.ring(), is_reachable)) return;
  map.clear_awaits_feature_version();
  if (supports_max_version) map.set_feature_version(protocol::kMaxFeatureVersion);
}

void prefer_current_leader(proto::GroupPlacement& group, const Topology& topology,
                           const ClusterObservation& observation) {
  auto& servers = *group.mutable_servers();
  const auto leader = std::ranges::find(servers, observation.get_group(group.group()).leader);
  if (leader != servers.end() && topology.is_usable(*leader))
    std::iter_swap(servers.begin(), leader);
}

void balance_leaders(google::protobuf::RepeatedPtrField<proto::GroupPlacement>& groups,
                     const Topology& topology, const ClusterObservation& observation,
                     const ControlOptions& options) {
  const auto get_weight = [&](const proto::GroupPlacement& group) {
    return kBaseRequestsPerSecond + observation.get_group(group.group()).requests_per_second;
  };
  LoadTable loads(topology);
  // A server's leaders are about to change anyway while replicas move to or from it.
  std::vector<bool> has_move(topology.get_id_limit());
  for (const proto::GroupPlacement& group : groups) {
    loads.add_load(group.servers(0), get_weight(group));
    has_move[group.move().add_server()] = has_move[group.move().remove_server()] = true;
  }
  loads.set_tolerance(options.leader_load_tolerance);

  for (proto::GroupPlacement& group : groups) {
    const GroupObservation& observed = observation.get_group(group.group());
    if (observed.has_recent_leader_change || is_leader_pinned(group, topology) ||
        !is_steady(group, topology, observed))
      continue;
    auto& servers = *group.mutable_servers();
    const auto target = std::ranges::min_element(
        servers, {}, [&](std::uint32_t server) { return loads.get_load(server); });
    if (has_move[servers[0]] || has_move[*target] ||
        !loads.improves_balance(servers[0], *target, get_weight(group)))
      continue;
    loads.transfer_load(servers[0], *target, get_weight(group));
    std::iter_swap(servers.begin(), target);
  }
}

}  // namespace

proto::ClusterMap plan_next_map(const proto::ClusterMap& map, const ClusterObservation& observation,
                                const ControlOptions& options) {
  proto::ClusterMap next = map;
  next.set_version(map.version() + 1);
  follow_memberships(next, observation);
  update_server_states(next, observation, options);
  if (is_new_cluster(next)) choose_initial_feature_version(next, observation);
  if (!is_new_cluster(next)) raise_feature_version(next, observation);
  next.clear_accepts_unregistered_writers();  // Servers of release 0.3.0 obey it.
  if (next.has_trust_policy() && remove_lease_marker(*next.mutable_trust_policy())) {
    next.set_are_leases_disabled(true);
  }
  follow_disks(next, observation);
  rebuild_diverged_replicas(next, observation);

  const Topology topology(next, observation);
  if (is_leader_pinned(next.partitions(0), topology)) {
    prefer_current_leader(*next.mutable_partitions(0), topology, observation);
  }
  plan_replicas(next, topology, observation, options);
  balance_leaders(*next.mutable_partitions(), topology, observation, options);
  balance_leaders(*next.mutable_chunk_groups(), topology, observation, options);
  return next;
}

}  // namespace tetherfs::control
