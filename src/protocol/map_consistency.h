#pragma once

#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

// True if `map` has groups of each kind, each group is at its index, and each server id that it
// uses is listed. A received map must pass this before it is used.
[[nodiscard]] bool is_map_consistent(const proto::ClusterMap& map);

}  // namespace tetherfs::protocol
