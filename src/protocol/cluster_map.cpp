#include "protocol/cluster_map.h"

#include <algorithm>
#include <utility>

#include "protocol/group_placement.h"

namespace tetherfs::protocol {

const proto::GroupPlacement* find_group(const proto::ClusterMap& map, GroupId group) {
  if (group == kControlGroup) return &map.control_group();
  const auto& groups = is_chunk_group(group) ? map.chunk_groups() : map.partitions();
  const std::uint32_t index =
      to_underlying(group) - (is_chunk_group(group) ? to_underlying(kFirstChunkGroup) : 0);
  return std::cmp_less(index, groups.size()) ? &groups[static_cast<int>(index)] : nullptr;
}

proto::GroupPlacement* find_group(proto::ClusterMap& map, GroupId group) {
  return const_cast<proto::GroupPlacement*>(find_group(std::as_const(map), group));
}

proto::ServerInfo* find_server(proto::ClusterMap& map, ServerId server) {
  return const_cast<proto::ServerInfo*>(find_server(std::as_const(map), server));
}

bool is_server_removed(const proto::ClusterMap& map, ServerId server) {
  return server != ServerId{} && to_underlying(server) <= map.last_server_id() &&
         find_server(map, server) == nullptr;
}

std::vector<const proto::GroupPlacement*> list_groups(const proto::ClusterMap& map) {
  std::vector<const proto::GroupPlacement*> groups(map.partitions().pointer_begin(),
                                                   map.partitions().pointer_end());
  groups.push_back(&map.control_group());
  groups.insert(groups.end(), map.chunk_groups().pointer_begin(), map.chunk_groups().pointer_end());
  return groups;
}

bool has_majority_of_any_group(const proto::ClusterMap& map,
                               const std::set<std::uint32_t>& servers) {
  const auto has_majority = [&](const auto& voters) {
    const auto is_included = [&](std::uint32_t voter) { return servers.contains(voter); };
    return 2 * std::ranges::count_if(voters, is_included) > std::ssize(voters);
  };
  return std::ranges::any_of(list_groups(map), [&](const proto::GroupPlacement* group) {
    return has_majority(group->servers()) ||
           (group->has_move() && has_majority(get_target_servers(*group)));
  });
}

bool lacks_groups_of(const proto::ClusterMap& map, const proto::ClusterMap& other) {
  return map.partitions_size() < other.partitions_size() ||
         map.chunk_groups_size() < other.chunk_groups_size();
}

Term get_last_recovery_term(const proto::ClusterMap& map) {
  return std::ranges::max(list_groups(map), {}, &proto::GroupPlacement::recovery_term)
      ->recovery_term();
}

bool has_replica_on(const proto::GroupPlacement& group, ServerId server) {
  return find_replica_id(group, server).has_value();
}

const proto::ServerInfo* find_server(const proto::ClusterMap& map, ServerId server) {
  const auto info = std::ranges::find(map.servers(), to_underlying(server), &proto::ServerInfo::id);
  return info == map.servers().end() ? nullptr : &*info;
}

bool is_active(const proto::ClusterMap& map, ServerId server) {
  const proto::ServerInfo* info = find_server(map, server);
  return info != nullptr && info->state() == proto::ServerInfo::ACTIVE;
}

bool is_likely_leader(const proto::ClusterMap& map, GroupId group, ServerId server) {
  const proto::GroupPlacement* placement = find_group(map, group);
  return placement != nullptr && has_replica_on(*placement, server) && is_active(map, server);
}

std::vector<ServerId> list_hosts(const proto::ClusterMap& map, const proto::GroupPlacement& group) {
  std::vector<ServerId> hosts;
  std::ptrdiff_t active_count = 0;
  const auto add_host = [&](ServerId server) {
    if (std::ranges::count(hosts, server) != 0) return;
    hosts.insert(is_active(map, server) ? hosts.begin() + active_count++ : hosts.end(), server);
  };
  for (const std::uint32_t server : group.servers()) add_host(ServerId{server});
  for (const proto::ReplicaIdentity& replica : group.replicas()) {
    add_host(ServerId{replica.server()});
  }
  return hosts;
}

ServerId get_next_host(const proto::ClusterMap& map, const proto::GroupPlacement& group,
                       ServerId server) {
  const std::vector<ServerId> hosts = list_hosts(map, group);
  if (hosts.empty()) return {};  // A call to server id 0 fails with Error::kUnavailable.
  const auto host = std::ranges::find(hosts, server);
  return hosts.end() - host > 1 ? *std::next(host) : hosts.front();
}

std::chrono::milliseconds get_lock_lease_period(const proto::FileSystemParameters& parameters) {
  const std::chrono::milliseconds period(parameters.lock_lease_milliseconds());
  return period.count() > 0 ? period : kDefaultLockLeasePeriod;
}

}  // namespace tetherfs::protocol
