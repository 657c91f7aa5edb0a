#pragma once

#include "control/observation.h"
#include "control/options.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Returns the successor of `map`, which differs only in its version if there is nothing to do. The
// result depends only on the arguments.
//
// It finishes completed moves, changes server states, raises the feature version, plans replicas
// as plan_replicas describes, and balances preferred leaders by request rate. With a constant
// `observation` and moves that complete, repeated calls reach a map that no longer changes.
[[nodiscard]] proto::ClusterMap plan_next_map(const proto::ClusterMap& map,
                                              const ClusterObservation& observation,
                                              const ControlOptions& options);

}  // namespace tetherfs::control
