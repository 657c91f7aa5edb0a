#include "control/map_update.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "protocol/cluster_map.h"

namespace tetherfs::control {
namespace {

void swap_groups(proto::ClusterMap& first, proto::ClusterMap& second) {
  first.mutable_partitions()->Swap(second.mutable_partitions());
  first.mutable_control_group()->Swap(second.mutable_control_group());
  first.mutable_chunk_groups()->Swap(second.mutable_chunk_groups());
}

}  // namespace

std::optional<proto::MapUpdate> make_map_update(const proto::ClusterMap& map,
                                                proto::ClusterMap next) {
  next.set_version(map.version());
  if (next.SerializeAsString() == map.SerializeAsString()) return std::nullopt;

  proto::MapUpdate update;
  for (const proto::GroupPlacement* group : protocol::list_groups(next)) {
    const proto::GroupPlacement* old = protocol::find_group(map, GroupId{group->group()});
    if (old == nullptr || old->SerializeAsString() != group->SerializeAsString())
      *update.add_groups() = *group;
  }
  proto::ClusterMap groups;
  swap_groups(groups, next);
  next.set_version(map.version() + 1);
  *update.mutable_header() = std::move(next);
  return update;
}

Result<void> apply_map_update(const proto::MapUpdate& update, proto::ClusterMap& map) {
  if (update.header().version() != map.version() + update.skipped_version_count() + 1)
    return Error::kInterrupted;
  proto::ClusterMap next = update.header();
  swap_groups(map, next);
  for (const proto::GroupPlacement& group : update.groups()) {
    const GroupId id{group.group()};
    if (protocol::find_group(next, id) == nullptr) {
      (is_chunk_group(id) ? next.mutable_chunk_groups() : next.mutable_partitions())->Add();
    }
    proto::GroupPlacement* placement = protocol::find_group(next, id);
    check(placement != nullptr, "a map update appends groups in order");
    *placement = group;
  }
  map = std::move(next);
  return {};
}

void log_map_update(const proto::ClusterMap& map, const proto::MapUpdate& update) {
  const proto::ClusterMap& next = update.header();
  for (const proto::ServerInfo& server : next.servers()) {
    const proto::ServerInfo* old = protocol::find_server(map, ServerId{server.id()});
    if (old != nullptr && old->state() == server.state()) continue;
    spdlog::info("map {}: server {} is {}", next.version(), server.id(),
                 proto::ServerInfo::State_Name(server.state()));
  }
  for (const proto::ServerInfo& server : map.servers()) {
    if (protocol::is_server_removed(next, ServerId{server.id()}))
      spdlog::info("map {}: server {} is removed", next.version(), server.id());
  }
  if (next.feature_version() != map.feature_version()) {
    spdlog::info("map {}: feature version {} is active", next.version(), next.feature_version());
  }
  for (const proto::GroupPlacement& group : update.groups()) {
    if (group.divergence().replica_count() == 0 ||
        protocol::find_group(map, GroupId{group.group()})->divergence().replica_count() ==
            group.divergence().replica_count()) {
      continue;
    }
    spdlog::warn("map {}: the replica of group {} on server {} has diverged and is rebuilt",
                 next.version(), group.group(), group.divergence().last_server());
  }
  if (!update.groups().empty()) {
    spdlog::info("map {}: {} groups changed, of which {} have a move", next.version(),
                 update.groups_size(),
                 std::ranges::count_if(update.groups(), &proto::GroupPlacement::has_move));
  }
}

}  // namespace tetherfs::control
