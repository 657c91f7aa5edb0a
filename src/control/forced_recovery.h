// Decides which groups need a forced recovery, and from which replica each of them resumes.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/ids.h"
#include "control/cluster_health.h"
#include "protocol/cluster.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::control {

struct ForcedRecovery {
  GroupId group;
  ServerId survivor;  // If it was removed, readmit it and plan again.
  proto::ReplicaStatus survivor_status;
  proto::ForceRecoveryRequest request;  // For `survivor`.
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
  // Some server lacks protocol::Feature::kRetainedSurvivor, which one of `recoveries` requires.
  bool needs_upgrade = false;
  // The epochs of `recoveries` exceed protocol::kMaxRecoveryEpoch, so no survivor accepts them.
  bool are_serials_exhausted = false;
};

// Plans a recovery for each group that cannot resume by itself, given that `lost_servers` never
// return. `clock_epoch` is a result of protocol::get_recovery_epoch.
[[nodiscard]] ForcedRecoveryPlan plan_forced_recovery(const ClusterHealth& health,
                                                      const std::set<std::uint32_t>& lost_servers,
                                                      std::uint64_t clock_epoch);

}  // namespace tetherfs::control
