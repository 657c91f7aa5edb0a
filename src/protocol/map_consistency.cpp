#include "protocol/map_consistency.h"

#include <algorithm>
#include <cstdint>

#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "protocol/cluster_map.h"
#include "protocol/history.h"

namespace tetherfs::protocol {
namespace {

using ServerSet = absl::flat_hash_set<std::uint32_t>;

// Server ids index tables.
constexpr std::uint32_t kMaxServerId = 1 << 20;

bool is_placement_valid(const proto::GroupPlacement& group, const proto::ClusterMap& map,
                        const ServerSet& servers) {
  const auto has_replica = [&](std::uint32_t id) { return has_replica_on(group, ServerId{id}); };
  const auto has_server = [&](const auto& replica) { return servers.contains(replica.server()); };
  return find_group(map, GroupId{group.group()}) == &group && !group.servers().empty() &&
         std::ranges::all_of(group.servers(), has_replica) &&
         std::ranges::all_of(group.replicas(), has_server) &&
         std::max(group.move().add_server(), group.move().remove_server()) <= map.last_server_id();
}

}  // namespace

bool is_map_consistent(const proto::ClusterMap& map) {
  ServerSet servers;
  for (const proto::ServerInfo& server : map.servers()) {
    if (server.id() == 0 || server.id() > map.last_server_id()) return false;
    if (!servers.insert(server.id()).second) return false;
  }
  return map.last_server_id() <= kMaxServerId && is_history_valid(map.history()) &&
         !map.partitions().empty() && !map.chunk_groups().empty() && !map.ring().empty() &&
         std::ranges::all_of(map.ring(), [&](std::uint32_t id) { return servers.contains(id); }) &&
         std::ranges::all_of(list_groups(map), [&](const proto::GroupPlacement* group) {
           return is_placement_valid(*group, map, servers);
         });
}

}  // namespace tetherfs::protocol
