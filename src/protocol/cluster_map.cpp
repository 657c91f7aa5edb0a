#include "protocol/cluster_map.h"

#include <algorithm>
#include <utility>

namespace tetherfs::protocol {

const proto::GroupPlacement* find_group(const proto::ClusterMap& map, GroupId group) {
  if (group == kControlGroup) return &map.control_group();
  const auto& groups = is_chunk_group(group) ? map.chunk_groups() : map.partitions();
  const std::uint32_t index =
      to_underlying(group) - (is_chunk_group(group) ? to_underlying(kFirstChunkGroup) : 0);
  return std::cmp_less(index, groups.size()) ? &groups[static_cast<int>(index)] : nullptr;
}

std::vector<const proto::GroupPlacement*> list_groups(const proto::ClusterMap& map) {
  std::vector<const proto::GroupPlacement*> groups(map.partitions().pointer_begin(),
                                                   map.partitions().pointer_end());
  groups.push_back(&map.control_group());
  groups.insert(groups.end(), map.chunk_groups().pointer_begin(), map.chunk_groups().pointer_end());
  return groups;
}

bool has_replica_on(const proto::GroupPlacement& group, ServerId server) {
  return std::ranges::count(group.servers(), to_underlying(server)) != 0;
}

std::chrono::milliseconds get_lock_lease_period(const proto::FileSystemParameters& parameters) {
  const std::chrono::milliseconds period(parameters.lock_lease_milliseconds());
  return period.count() > 0 ? period : kDefaultLockLeasePeriod;
}

}  // namespace tetherfs::protocol
