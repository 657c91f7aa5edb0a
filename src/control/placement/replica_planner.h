#pragma once

#include "control/cluster_health.h"
#include "control/observation.h"
#include "control/options.h"
#include "control/placement/topology.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Starts, replaces and cancels moves in `map`, with the version of `map`, and appends groups. In
// order of priority:
//   1. replaces the replicas of LOST and REMOVING servers and fills groups that are too small: the
//      control group, then partitions, then chunk groups, each with the fewest live replicas first;
//   2. adds partitions and chunk groups for the servers that joined;
//   3. shortens arcs that exceed kMaxRingSpan, and balances the stored bytes of each kind of group:
//      those of chunk groups in proportion to the capacities of the servers.
// Returns the number of groups whose step 1 waits for a server with enough space.
int plan_replicas(proto::ClusterMap& map, const Topology& topology,
                  const ClusterObservation& observation, const ControlOptions& options);

// Returns the result of plan_replicas for `health`, or 0 if a move is pending or can start.
[[nodiscard]] int count_repairs_without_space(const ClusterHealth& health);

}  // namespace tetherfs::control
