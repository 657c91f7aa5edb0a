#include "control/map_validation.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "base/limits.h"
#include "protocol/cluster_map.h"
#include "raft/membership.h"

namespace tetherfs::control {
namespace {

using ServerSet = absl::flat_hash_set<std::uint32_t>;

// Server ids index tables.
constexpr std::uint32_t kMaxServerId = 1 << 20;

bool is_placement_valid(const proto::GroupPlacement& group, const proto::ClusterMap& map,
                        const ServerSet& servers) {
  proto::Membership initial_membership;
  *initial_membership.mutable_voters() = group.initial_servers();
  const auto has_replica = [&](std::uint32_t id) {
    return protocol::has_replica_on(group, ServerId{id});
  };
  const auto has_server = [&](const auto& replica) { return servers.contains(replica.server()); };
  return protocol::find_group(map, GroupId{group.group()}) == &group &&
         raft::is_valid(initial_membership) && !group.servers().empty() &&
         std::ranges::all_of(group.servers(), has_replica) &&
         std::ranges::all_of(group.replicas(), has_server) &&
         std::max(group.move().add_server(), group.move().remove_server()) <= map.last_server_id();
}

}  // namespace

bool is_map_valid(const proto::ClusterMap& map, const proto::FileSystemParameters& parameters) {
  ServerSet servers;
  for (const proto::ServerInfo& server : map.servers()) {
    if (server.id() == 0 || server.id() > map.last_server_id()) return false;
    if (!servers.insert(server.id()).second) return false;
  }
  return map.parameters().SerializeAsString() == parameters.SerializeAsString() &&
         map.last_server_id() <= kMaxServerId && !map.partitions().empty() && !map.ring().empty() &&
         std::ranges::all_of(map.ring(), [&](std::uint32_t id) { return servers.contains(id); }) &&
         std::ranges::all_of(protocol::list_groups(map), [&](const proto::GroupPlacement* group) {
           return is_placement_valid(*group, map, servers);
         });
}

}  // namespace tetherfs::control
