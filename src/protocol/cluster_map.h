#pragma once

#include <chrono>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

inline constexpr std::chrono::seconds kDefaultLockLeasePeriod{15};

// Returns null if `map` has no such group.
[[nodiscard]] const proto::GroupPlacement* find_group(const proto::ClusterMap& map, GroupId group);

// Returns every group in ascending order: the partitions, the control group, the chunk groups.
[[nodiscard]] std::vector<const proto::GroupPlacement*> list_groups(const proto::ClusterMap& map);

[[nodiscard]] bool has_replica_on(const proto::GroupPlacement& group, ServerId server);

[[nodiscard]] std::chrono::milliseconds get_lock_lease_period(
    const proto::FileSystemParameters& parameters);

}  // namespace tetherfs::protocol
