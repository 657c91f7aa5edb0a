#include "control/forced_recovery.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "protocol/recovery_epoch.h"
#include "raft/membership.h"

namespace tetherfs::control {
namespace {

using Replicas = std::map<ServerId, const proto::ReplicaStatus*>;

// Returns the replicas of `placement` whose servers answered.
Replicas list_replicas(const ClusterHealth& health, const proto::GroupPlacement& placement) {
  Replicas replicas;
  for (const proto::ReplicaIdentity& identity : placement.replicas()) {
    const ServerId server{identity.server()};
    for (const proto::ReplicaStatus& status : health.find_server(server)->status.replicas()) {
      if (status.group() == placement.group() && status.replica_id() == identity.replica_id()) {
        replicas[server] = &status;
      }
    }
  }
  return replicas;
}

// Any server may lead the control group, which has to list a retained survivor again.
bool supports_retained_survivor(const ServerHealth& server) {
  return server.error ||
         server.status.feature_version() >= to_underlying(protocol::Feature::kRetainedSurvivor);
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

// Terms do not order the logs on both sides of a forced recovery. A log without a membership entry
// may be from either side, and loses only to one of two voters, which has every committed entry.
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

// Includes the recoveries that a restore has erased from the map.
Term find_last_recovery_term(const ClusterHealth& health) {
  Term term = protocol::get_last_recovery_term(*health.map);
  for (const ServerHealth& server : health.servers) {
    term = std::max(term, server.status.last_recovery_term());
  }
  return std::min(term, protocol::kMaxRecoveryEpoch);
}

// Returns an epoch above every counter that a server has recorded. It depends on no clock.
std::uint64_t compute_min_epoch(const ClusterHealth& health) {
  std::uint64_t epoch = 0;
  for (const auto* servers : {&health.servers, &health.removed_servers}) {
    for (const ServerHealth& server : *servers) {
      epoch = std::max(epoch, server.status.highest_epoch());
    }
  }
  return std::min(epoch, protocol::kMaxRecoveryEpoch) + protocol::kRecoveryMargin;
}

// Estimates the counters that no server has recorded. `min_term` exceeds that of each earlier
// recovery by kRecoveryMargin, and with right clocks a history advances its counters no faster than
// `clock_epoch`. Their sum therefore exceeds the counters of every history, whichever backup it
// started from. Serials keep the lead that a wrong clock has given them.
std::uint64_t compute_group_epoch(const ClusterHealth& health, GroupId group, Term min_term,
                                  std::uint64_t clock_epoch) {
  std::uint64_t lead = min_term;
  if (group != kControlGroup) {
    for (const ServerHealth& server : health.servers) {
      lead = protocol::skip_lost_values(
          std::min(server.status.serial_lead(), protocol::kMaxClockEpoch), lead);
    }
  }
  return std::min(protocol::kEpochOffset + lead + clock_epoch, protocol::kMaxClockEpoch);
}

ForcedRecovery make_recovery(const proto::GroupPlacement& placement, const Replicas& replicas,
                             std::uint64_t map_version, Term min_term, std::uint64_t epoch) {
  const ServerId survivor = choose_survivor(replicas);
  Term term = placement.recovery_term();
  for (const auto& [server, status] : replicas) term = std::max(term, status->term());

  proto::ForceRecoveryRequest request;
  request.set_epoch(epoch);
  proto::Membership& membership = *request.mutable_membership();
  membership = make_forced_membership(placement, replicas, survivor);
  membership.set_move_version(map_version);
  membership.set_recovery_term(protocol::skip_lost_values(term, min_term));
  return {GroupId{placement.group()}, survivor, *replicas.at(survivor), std::move(request)};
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
  return ids;
}

}  // namespace

ForcedRecoveryPlan plan_forced_recovery(const ClusterHealth& health,
                                        const std::set<std::uint32_t>& lost_servers,
                                        std::uint64_t clock_epoch) {
  const Term min_term = protocol::skip_lost_values(find_last_recovery_term(health), clock_epoch);
  const std::uint64_t min_epoch = compute_min_epoch(health);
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
    if (!has_lost_host && !group.has_lost_majority) {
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
      plan.needs_upgrade |= !protocol::has_replica_on(group.placement, choose_survivor(replicas)) &&
                            !std::ranges::all_of(health.servers, supports_retained_survivor);
      plan.are_serials_exhausted = min_epoch > protocol::kMaxRecoveryEpoch;
      const std::uint64_t epoch = std::max(
          min_epoch,
          compute_group_epoch(health, GroupId{group.placement.group()}, min_term, clock_epoch));
      plan.recoveries.push_back(
          make_recovery(group.placement, replicas, health.map->version(), min_term, epoch));
    }
  }
  return plan;
}

}  // namespace tetherfs::control
