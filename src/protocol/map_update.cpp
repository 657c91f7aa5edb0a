#include "protocol/map_update.h"

#include <xxhash.h>

#include <string>
#include <utility>

#include "protocol/cluster_map.h"

namespace tetherfs::protocol {
namespace {

void swap_groups(proto::ClusterMap& first, proto::ClusterMap& second) {
  first.mutable_partitions()->Swap(second.mutable_partitions());
  first.mutable_control_group()->Swap(second.mutable_control_group());
  first.mutable_chunk_groups()->Swap(second.mutable_chunk_groups());
}

// True if each group of `update` is in `map`, or has the next unused number of its kind.
bool has_consecutive_groups(const proto::MapUpdate& update, const proto::ClusterMap& map) {
  std::uint32_t next_partition = map.partitions_size();
  std::uint32_t next_chunk_group = to_underlying(kFirstChunkGroup) + map.chunk_groups_size();
  for (const proto::GroupPlacement& group : update.groups()) {
    const GroupId id{group.group()};
    if (id == kControlGroup) continue;
    std::uint32_t& next_number = is_chunk_group(id) ? next_chunk_group : next_partition;
    if (group.group() > next_number) return false;
    if (group.group() == next_number) ++next_number;
  }
  return true;
}

}  // namespace

proto::MapUpdate compute_map_update(const proto::ClusterMap& map, proto::ClusterMap next) {
  proto::MapUpdate update;
  for (const proto::GroupPlacement* group : protocol::list_groups(next)) {
    const proto::GroupPlacement* old = protocol::find_group(map, GroupId{group->group()});
    if (old == nullptr || old->SerializeAsString() != group->SerializeAsString())
      *update.add_groups() = *group;
  }
  proto::ClusterMap groups;
  swap_groups(groups, next);
  update.set_skipped_version_count(next.version() - map.version() - 1);
  *update.mutable_header() = std::move(next);
  return update;
}

Result<void> apply_map_update(const proto::MapUpdate& update, proto::ClusterMap& map) {
  if (update.header().version() != map.version() + update.skipped_version_count() + 1)
    return Error::kInterrupted;
  if (!has_consecutive_groups(update, map)) return Error::kInvalidArgument;
  proto::ClusterMap next = update.header();
  swap_groups(map, next);
  for (const proto::GroupPlacement& group : update.groups()) {
    const GroupId id{group.group()};
    proto::GroupPlacement* placement = protocol::find_group(next, id);
    if (placement == nullptr) {
      placement =
          (is_chunk_group(id) ? next.mutable_chunk_groups() : next.mutable_partitions())->Add();
    }
    *placement = group;
  }
  map = std::move(next);
  return {};
}

std::uint64_t compute_map_checksum(const proto::ClusterMap& map) {
  const std::string bytes = map.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace tetherfs::protocol
