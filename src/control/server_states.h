#pragma once

#include "control/observation.h"
#include "control/options.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Makes the transitions that need no administrator:
//
//   JOINING         -> ACTIVE  when it answers and supports the map's feature version
//   DRAINED         -> ACTIVE  when it answers after a restart
//   ACTIVE, DRAINED -> LOST    when it has been unreachable for too long
//   LOST            -> ACTIVE  when it answers steadily
//   REMOVING        -> gone    when no group names it
//
// No server becomes LOST while half of the servers are unreachable, which suggests a network fault,
// or if none of its replicas could be replaced.
void update_server_states(proto::ClusterMap& map, const ClusterObservation& observation,
                          const ControlOptions& options);

}  // namespace tetherfs::control
