#pragma once

#include <optional>

#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Returns the update from `map` to `next`, which has the next version, or nothing if they differ
// only in their versions.
[[nodiscard]] std::optional<proto::MapUpdate> make_map_update(const proto::ClusterMap& map,
                                                              proto::ClusterMap next);

// Logs one line per server whose state differs, and a summary of the groups that differ.
void log_map_update(const proto::ClusterMap& map, const proto::MapUpdate& update);

}  // namespace tetherfs::control
