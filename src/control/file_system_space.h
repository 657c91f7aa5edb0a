#pragma once

#include <absl/functional/function_ref.h>

#include "control/cluster_health.h"

namespace tetherfs::control {

// Returns how many bytes of files fit into the disks that `get_space` describes. A server whose
// total is 0 because it has not answered, or that has no writable disk, is left out.
[[nodiscard]] proto::Space sum_file_system_space(
    const proto::ClusterMap& map, absl::FunctionRef<proto::Space(ServerId)> get_space);

// Returns the used part of the space for file data or for metadata, whichever is higher. The result
// is a lower bound: space that waits to be freed counts as available, and it is 0 during a fault,
// a move or a forced recovery that is not final.
[[nodiscard]] double compute_fill_percent(const ClusterHealth& health);

}  // namespace tetherfs::control
