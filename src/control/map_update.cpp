#include "control/map_update.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "protocol/cluster_map.h"
#include "protocol/map_update.h"

namespace tetherfs::control {

std::optional<proto::MapUpdate> make_map_update(const proto::ClusterMap& map,
                                                proto::ClusterMap next) {
  next.set_version(map.version());
  if (next.SerializeAsString() == map.SerializeAsString()) return std::nullopt;
  next.set_version(map.version() + 1);
  return protocol::compute_map_update(map, std::move(next));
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
