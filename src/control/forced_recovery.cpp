#include "control/forced_recovery.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "protocol/history.h"
#include "raft/membership.h"

namespace tetherfs::control {
namespace {

using Replicas = std::map<ServerId, const proto::ReplicaStatus*>;

// Stands for a replica that phase 1 erases.
const proto::ReplicaStatus& get_erased_replica() {
  static const proto::ReplicaStatus replica = [] {
    proto::ReplicaStatus status;
    status.set_is_recovering(true);
    status.mutable_membership()->add_voters(to_underlying(ServerId{}));
    return status;
  }();
  return replica;
}

// Returns the replicas of `placement` whose servers answered.
Replicas list_replicas(const ClusterHealth& health, const proto::GroupPlacement& placement) {
  Replicas replicas;
  for (const proto::ReplicaIdentity& identity : placement.replicas()) {
    const ServerId server{identity.server()};
    if (health.find_server(server)->follows_other_history &&
        GroupId{placement.group()} != kControlGroup) {
      replicas[server] = &get_erased_replica();
    }
    for (const proto::ReplicaStatus& status : health.find_server(server)->status.replicas()) {
      if (status.group() == placement.group() && status.replica_id() == identity.replica_id()) {
        replicas[server] = &status;
      }
    }
  }
  return replicas;
}

// Adds the replicas that restored servers retain although `placement` does not list them.
void add_retained_replicas(const std::vector<ServerHealth>& servers,
                           const proto::GroupPlacement& placement, Replicas& replicas) {
  for (const ServerHealth& server : servers) {
    const ServerId id{server.info.id()};
    if (!server.status.is_recovering() || protocol::has_replica_on(placement, id)) continue;
    for (const proto::ReplicaStatus& status : server.status.replicas()) {
      if (status.group() == placement.group()) replicas[id] = &status;
    }
  }
}

// Terms do not order the logs on both sides of a forced recovery without a history id. A log
// without a membership entry may be from either side, and loses only to one of two voters, which
// has every committed entry.
bool supersedes_restored_log(ServerId intact_server, const proto::ReplicaStatus& intact,
                             const proto::ReplicaStatus& restored) {
  const proto::Membership& membership = get_newest_membership(intact);
  const proto::Membership& restored_membership = get_newest_membership(restored);
  const bool is_in_every_quorum =
      raft::is_voter(membership, intact_server) &&
      protocol::get_replica_id(membership, intact_server) == intact.replica_id() &&
      intact.membership().voters_size() <= 2 && membership.voters_size() == 2 &&
      membership.learners().empty() && membership.target_voter_count() != 1;
  const Term restored_recovery_term = restored_membership.version() == 0 && is_in_every_quorum
                                          ? 0
                                          : restored_membership.recovery_term();
  return !intact.is_recovering() && restored.is_recovering() &&
         restored_recovery_term < membership.recovery_term();
}

// The most recent log contains every committed entry that any of the others has. Among equal logs a
// leader wins, because its followers refuse the request. The target of a move may lack chunks.
ServerId choose_survivor(const Replicas& replicas) {
  const auto get_rank = [&](const Replicas::value_type& replica) {
    const proto::ReplicaStatus& status = *replica.second;
    const bool is_superseded = std::ranges::any_of(replicas, [&](const auto& other) {
      return supersedes_restored_log(other.first, *other.second, status);
    });
    return std::tuple(!is_superseded, status.last_term(), status.last_index(),
                      ServerId{status.leader()} == replica.first, !status.is_recovering(),
                      -static_cast<std::int64_t>(status.missing_chunk_count()));
  };
  return std::ranges::max_element(replicas, {}, get_rank)->first;
}

bool has_intact_majority(const Replicas& replicas, const proto::ReplicaStatus& newest) {
  return raft::has_majority(get_newest_membership(newest), [&](ServerId voter) {
    return replicas.contains(voter) && !replicas.at(voter)->is_recovering();
  });
}

// The other replicas become learners, so that they keep their logs and chunk files.
proto::Membership make_forced_membership(const proto::GroupPlacement& placement,
                                         const Replicas& replicas, ServerId survivor) {
  raft::ServerList learners;
  const std::vector<std::uint32_t> targets = protocol::get_target_servers(placement);
  for (const std::uint32_t target : targets) {
    const ServerId server{target};
    if (server != survivor && replicas.contains(server) && learners.size() + 1 < targets.size()) {
      learners.push_back(server);
    }
  }
  proto::Membership membership = raft::make_membership({&survivor, 1}, learners);
  for (const ServerId member : raft::get_members(membership)) {
    proto::ReplicaIdentity& identity = *membership.add_replicas();
    identity.set_server(to_underlying(member));
    identity.set_replica_id(replicas.at(member)->replica_id());
  }
  return membership;
}

ForcedRecovery make_recovery(const proto::GroupPlacement& placement, const Replicas& replicas,
                             std::uint64_t map_version) {
  const ServerId survivor = choose_survivor(replicas);
  proto::Membership membership = make_forced_membership(placement, replicas, survivor);
  membership.set_move_version(map_version);
  return {GroupId{placement.group()}, survivor, *replicas.at(survivor), std::move(membership)};
}

// Includes the histories that a restore has erased from the server's map.
void add_history_ids(const proto::ShardStatus& status, std::set<protocol::HistoryId>& ids) {
  for (const auto* list : {&status.history().chain(), &status.history().discarded_ids(),
                           &status.backup_history_ids()}) {
    ids.insert(list->begin(), list->end());
  }
}

std::uint64_t find_max_counter(const proto::ShardStatus& status) {
  std::uint64_t counter = std::max(status.map_version(), status.last_recovery_term());
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    counter = std::max(counter, replica.term());
  }
  return counter;
}

std::set<std::uint32_t> list_unqueried_removed_servers(const ClusterHealth& health) {
  std::set<std::uint32_t> ids;
  for (const ServerHealth& server : health.servers) {
    const auto& connected_ids = server.status.connected_removed_servers();
    ids.insert(connected_ids.begin(), connected_ids.end());
  }
  for (const ServerHealth& server : health.removed_servers) {
    if (!server.error) ids.erase(server.info.id());
  }
  // Only another history has removed these.
  for (const ServerHealth& server : health.servers) ids.erase(server.info.id());
  return ids;
}

}  // namespace

const ServerHealth* find_conflicting_server(const ClusterHealth& health) {
  const ServerHealth* conflicting = nullptr;
  for (const auto* servers : {&health.servers, &health.removed_servers}) {
    for (const ServerHealth& server : *servers) {
      const bool refuses_map = server.status.awaits_map_confirmation() &&
                               server.status.map_version() < health.map->version();
      if (!server.follows_other_history && !refuses_map) continue;
      if (!is_conflict_transient(health, server)) return &server;
      conflicting = &server;
    }
  }
  return conflicting;
}

bool is_conflict_transient(const ClusterHealth& health, const ServerHealth& server) {
  if (!server.status.is_recovering()) {
    return protocol::has_discarded(health.map->history(),
                                   protocol::get_history_id(server.status.history()));
  }
  return std::ranges::any_of(health.groups, [](const GroupHealth& group) {
    return GroupId{group.placement.group()} == kControlGroup && group.is_available();
  });
}

ForcedRecoveryPlan plan_forced_recovery(const ClusterHealth& health,
                                        const std::set<std::uint32_t>& lost_servers) {
  // A conflicting server compares no logs, and may keep the others from doing so.
  const bool has_conflict = find_conflicting_server(health) != nullptr;
  ForcedRecoveryPlan plan{.unqueried_removed_servers = list_unqueried_removed_servers(health)};
  for (const GroupHealth& group : health.groups) {
    if (group.is_available()) continue;
    bool has_lost_host = false;
    bool has_awaited_host = false;
    for (const proto::ReplicaIdentity& replica : group.placement.replicas()) {
      if (lost_servers.contains(replica.server())) {
        has_lost_host = true;
      } else if (health.find_server(ServerId{replica.server()})->error) {
        has_awaited_host = true;
        plan.awaited_servers.insert(replica.server());
      }
    }
    if (has_awaited_host) continue;

    Replicas replicas = list_replicas(health, group.placement);
    if (!has_lost_host && !has_conflict && !group.has_lost_majority) {
      if (!group.awaited_servers.empty() ||
          std::ssize(replicas) < group.placement.replicas_size()) {
        ++plan.undecided_group_count;
      }
      continue;
    }
    add_retained_replicas(health.servers, group.placement, replicas);
    // The control group must serve to readmit a server, and resumes with the newest map anyway.
    if (GroupId{group.placement.group()} != kControlGroup) {
      add_retained_replicas(health.removed_servers, group.placement, replicas);
    }
    if (replicas.empty()) {
      plan.groups_without_replica.push_back(GroupId{group.placement.group()});
    } else if (!has_intact_majority(replicas, *replicas.at(choose_survivor(replicas)))) {
      plan.recoveries.push_back(make_recovery(group.placement, replicas, health.map->version()));
    }
  }
  return plan;
}

proto::ClusterMap make_child_map(const ClusterHealth& health, std::uint64_t random_value) {
  proto::ClusterMap map = *health.map;
  proto::History& history = *map.mutable_history();
  std::set<protocol::HistoryId> ids(history.discarded_ids().begin(), history.discarded_ids().end());
  ids.insert(protocol::get_history_id(history));
  std::uint64_t max_counter = std::max(map.version(), protocol::get_last_recovery_term(map));
  for (const auto* servers : {&health.servers, &health.removed_servers}) {
    for (const ServerHealth& server : *servers) {
      add_history_ids(server.status, ids);
      max_counter = std::max(max_counter, find_max_counter(server.status));
    }
  }
  const protocol::HistoryId id =
      protocol::make_history_id(std::max(max_counter, *ids.rbegin()), random_value);
  std::erase_if(ids, [&](std::uint64_t other) { return protocol::descends_from(history, other); });
  history.mutable_discarded_ids()->Assign(ids.begin(), ids.end());
  history.add_chain(id);
  map.set_version(id);
  map.set_recovery_version(id);
  map.set_awaits_tree_repair(protocol::is_feature_active(map, protocol::Feature::kOrphanRelinking));
  map.set_recovery_epoch(protocol::advance_recovery_epoch(map.recovery_epoch(), id));
  return map;
}

proto::Request make_recovery_request(const ForcedRecovery& recovery, const proto::ClusterMap& map) {
  proto::Request request;
  request.set_group(to_underlying(recovery.group));
  proto::ForceRecoveryRequest& body = *request.mutable_force_recovery();
  *body.mutable_membership() = recovery.membership;
  body.mutable_membership()->set_recovery_term(protocol::get_history_id(map.history()));
  if (recovery.group == kControlGroup) *body.mutable_cluster_map() = map;
  return request;
}

}  // namespace tetherfs::control
