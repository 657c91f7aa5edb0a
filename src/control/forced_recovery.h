// Decides which groups need a forced recovery, and from which replica each of them resumes.
//
// A forced recovery has two phases, and may be interrupted and repeated at any point:
//
// 1. The control group commits the first map of a new history: by its own forced recovery if it
//    needs one, and otherwise by MembershipRequest.start_history. Servers of the siblings that the
//    history discards then restart without their logs.
// 2. Once every running server has stored that map, the other groups are planned again and resume
//    in the term that equals its history id. No log has an id that the maps lack.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/ids.h"
#include "control/cluster_health.h"
#include "protocol/cluster.pb.h"
#include "protocol/rpc.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::control {

struct ForcedRecovery {
  GroupId group;
  ServerId survivor;  // If it was removed, readmit it and plan again.
  proto::ReplicaStatus survivor_status;
  proto::Membership membership;  // Without its recovery_term.
};

struct ForcedRecoveryPlan {
  std::vector<ForcedRecovery> recoveries;
  // Unreachable hosts of unavailable groups that are not declared lost. They may have newer logs,
  // so their groups are not in `recoveries`.
  std::set<std::uint32_t> awaited_servers;
  // Removed servers that run, but are not in ClusterHealth::removed_servers. They may have backups.
  std::set<std::uint32_t> unqueried_removed_servers;
  // All hosts of these groups are lost.
  std::vector<GroupId> groups_without_replica;
  // Unavailable groups whose hosts all run, but have not yet opened and compared their logs.
  int undecided_group_count = 0;
};

// Returns a server that does not adopt `health.map` because it has a conflicting one, or null.
[[nodiscard]] const ServerHealth* find_conflicting_server(const ClusterHealth& health);

// True if that `server` will adopt `health.map` without a choice by the operator.
[[nodiscard]] bool is_conflict_transient(const ClusterHealth& health, const ServerHealth& server);

// Plans a recovery for each group that cannot resume by itself, given that `lost_servers` never
// return, and that the logs of other histories than that of `health.map` are discarded.
[[nodiscard]] ForcedRecoveryPlan plan_forced_recovery(const ClusterHealth& health,
                                                      const std::set<std::uint32_t>& lost_servers);

// Returns `health.map` as the first map of a child history, which discards every other history that
// a server knows.
[[nodiscard]] proto::ClusterMap make_child_map(const ClusterHealth& health,
                                               std::uint64_t random_value);

// Returns the request for `recovery.survivor`. `map` is of the new history.
[[nodiscard]] proto::Request make_recovery_request(const ForcedRecovery& recovery,
                                                   const proto::ClusterMap& map);

}  // namespace tetherfs::control
