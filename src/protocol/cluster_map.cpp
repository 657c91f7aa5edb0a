#include "protocol/cluster_map.h"

#include <algorithm>
#include <utility>

namespace tetherfs::protocol {

const proto::GroupPlacement* find_group(const proto::ClusterMap& map, GroupId group) {
  if (group == kControlGroup) return &map.control_group();
  if (std::cmp_greater_equal(to_underlying(group), map.partitions_size())) return nullptr;
  return &map.partitions(static_cast<int>(group));
}

std::vector<const proto::GroupPlacement*> list_groups(const proto::ClusterMap& map) {
  std::vector<const proto::GroupPlacement*> groups(map.partitions().pointer_begin(),
                                                   map.partitions().pointer_end());
  groups.push_back(&map.control_group());
  return groups;
}

bool has_replica_on(const proto::GroupPlacement& group, ServerId server) {
  return std::ranges::count(group.servers(), to_underlying(server)) != 0;
}

std::chrono::milliseconds get_lock_lease_period(const proto::FileSystemParameters& parameters) {
  constexpr std::chrono::seconds kDefaultPeriod(15);
  const std::chrono::milliseconds period(parameters.lock_lease_milliseconds());
  return period.count() > 0 ? period : kDefaultPeriod;
}

}  // namespace tetherfs::protocol
