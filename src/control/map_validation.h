#pragma once

#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// True if `map` has `parameters` and every invariant on which a server relies without a test. A map
// from a peer must pass this before it is used or stored.
[[nodiscard]] bool is_map_valid(const proto::ClusterMap& map,
                                const proto::FileSystemParameters& parameters);

}  // namespace tetherfs::control
