#include "control/placement/placement.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <fmt/format.h>

#include "base/ids.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "tetherfs/result.h"

namespace tetherfs::control {
namespace {

constexpr std::uint32_t kMinPartitionsPerServer = 8;

struct Member {
  std::uint32_t server = 0;
  std::size_t domain = 0;
};

// Server ids by failure domain.
using Domains = std::vector<std::vector<std::uint32_t>>;

Domains group_by_domain(std::span<const proto::ServerInfo> servers) {
  Domains domains;
  std::map<std::string, std::size_t> index_by_name;
  for (const proto::ServerInfo& server : servers) {
    const auto [entry, is_new] = index_by_name.try_emplace(server.failure_domain(), domains.size());
    if (is_new || server.failure_domain().empty()) {
      domains.push_back({server.id()});
    } else {
      domains[entry->second].push_back(server.id());
    }
  }
  return domains;
}

// Orders the servers in a ring over which each domain is spread evenly.
std::vector<Member> build_ring(const Domains& domains) {
  std::multimap<double, Member> members_by_position;
  for (std::size_t domain = 0; domain < domains.size(); ++domain) {
    const auto domain_size = static_cast<double>(domains[domain].size());
    double rank = 0.5;
    for (const std::uint32_t server : domains[domain]) {
      members_by_position.emplace(rank / domain_size, Member{server, domain});
      rank += 1;
    }
  }
  std::vector<Member> ring;
  for (const auto& [position, member] : members_by_position) ring.push_back(member);
  return ring;
}

// Returns the successors of ring[leader_index] that may follow it. Using only replica_count + 1 of
// them bounds a server's peers to about twice that number, and still spreads a failed leader's
// load.
std::vector<Member> find_candidates(const std::vector<Member>& ring, std::size_t leader_index,
                                    std::size_t replica_count) {
  const Member& leader = ring[leader_index];
  std::vector<Member> candidates;
  std::set<std::size_t> domains = {leader.domain};
  for (std::size_t distance = 1; distance < ring.size(); ++distance) {
    const Member& member = ring[(leader_index + distance) % ring.size()];
    const bool has_enough_servers = candidates.size() > replica_count;
    if (has_enough_servers && domains.size() >= replica_count) break;
    const bool is_new_domain = domains.insert(member.domain).second;
    if (is_new_domain || (!has_enough_servers && member.domain != leader.domain)) {
      candidates.push_back(member);
    }
  }
  return candidates;
}

// Places `group`, which is number `index` of the `count` groups that ring[leader_index] leads.
// Every leader rotates through its candidates in the same way, which balances the followers.
proto::GroupPlacement place_group(GroupId group, const std::vector<Member>& ring,
                                  std::size_t leader_index, std::size_t replica_count,
                                  std::size_t index, std::size_t count) {
  std::vector<Member> members = find_candidates(ring, leader_index, replica_count);
  // In the first case, the groups of one shard have the same followers if the shard count is a
  // multiple of the candidate count, so they share batches.
  const std::size_t rotation = !members.empty() && count % members.size() == 0
                                   ? index % members.size()
                                   : index * members.size() / count;
  std::ranges::rotate(members, members.begin() + static_cast<std::ptrdiff_t>(rotation));
  members.insert(members.begin(), ring[leader_index]);

  std::vector<std::uint32_t> servers;
  std::set<std::size_t> domains;
  for (const Member& member : members) {
    if (domains.size() < replica_count && domains.insert(member.domain).second) {
      servers.push_back(member.server);
    }
  }
  // The first follower succeeds a failed leader. Without this, one shard would get all groups of
  // the failed one, and so twice its load.
  if (servers.size() > 2 && count % (2 * (members.size() - 1)) == 0 && index >= count / 2) {
    std::swap(servers[1], servers[2]);
  }
  return protocol::make_placement(group, servers);
}

// A server leads consecutive groups, which are balanced over its shards at any shard count.
void place_groups(GroupId first_group, std::uint32_t group_count, const std::vector<Member>& ring,
                  std::size_t replica_count,
                  google::protobuf::RepeatedPtrField<proto::GroupPlacement>& placements) {
  std::uint32_t begin = 0;
  for (std::size_t leader_index = 0; leader_index < ring.size(); ++leader_index) {
    const auto end = static_cast<std::uint32_t>(
        ((leader_index + 1) * group_count + ring.size() - 1) / ring.size());
    for (std::uint32_t index = begin; index < end; ++index) {
      placements.Add(place_group(GroupId{to_underlying(first_group) + index}, ring, leader_index,
                                 replica_count, index - begin, end - begin));
    }
    begin = end;
  }
}

void validate_arguments(std::span<const proto::ServerInfo> servers, std::uint32_t replica_count,
                        std::uint32_t partition_count) {
  if (servers.empty() || servers.size() > kMaxServerCount) {
    throw SetupError(
        fmt::format("the server count is {}; expected 1 to {}", servers.size(), kMaxServerCount));
  }
  if (replica_count == 0) throw SetupError("the replica count is 0; expected at least 1");
  if (partition_count == 0 || partition_count > kMaxPartitionCount) {
    throw SetupError(fmt::format("the partition count is {}; expected 1 to {}", partition_count,
                                 kMaxPartitionCount));
  }
  std::set<std::uint32_t> ids;
  for (const proto::ServerInfo& server : servers) {
    if (server.id() == 0 || !ids.insert(server.id()).second) {
      throw SetupError(fmt::format("server id {} is zero or repeated", server.id()));
    }
  }
}

}  // namespace

std::uint32_t get_default_partition_count(std::uint32_t server_count, std::uint32_t shard_count) {
  const std::uint32_t per_shard = (kMinPartitionsPerServer + shard_count - 1) / shard_count;
  return std::min(server_count * shard_count * per_shard, kMaxPartitionCount);
}

proto::ClusterMap make_initial_map(std::span<const proto::ServerInfo> servers,
                                   std::uint32_t replica_count, std::uint32_t partition_count,
                                   const proto::FileSystemParameters& parameters) {
  validate_arguments(servers, replica_count, partition_count);
  const std::size_t group_size = std::min<std::size_t>(replica_count, servers.size());
  const Domains domains = group_by_domain(servers);
  if (domains.size() < group_size) {
    throw SetupError(fmt::format("{} replicas need {} failure domains, but the servers are in {}",
                                 group_size, group_size, domains.size()));
  }
  const std::vector<Member> ring = build_ring(domains);

  proto::ClusterMap map;
  map.set_version(1);
  *map.mutable_parameters() = parameters;
  map.set_feature_version(protocol::kMaxFeatureVersion);
  proto::PlacementPolicy& policy = *map.mutable_policy();
  policy.set_replica_count(replica_count);
  policy.set_partitions_per_server(partition_count / static_cast<double>(servers.size()));
  policy.set_lost_server_seconds(kDefaultLostServerSeconds);
  for (const Member& member : ring) map.add_ring(member.server);
  map.set_last_server_id(std::ranges::max(map.ring()));
  map.mutable_servers()->Add(servers.begin(), servers.end());
  place_groups(kRootPartition, partition_count, ring, group_size, *map.mutable_partitions());
  place_groups(kFirstChunkGroup, std::max<std::uint32_t>(partition_count, servers.size()), ring,
               group_size, *map.mutable_chunk_groups());
  *map.mutable_control_group() =
      place_group(kControlGroup, ring, ring.size() - 1, group_size, 0, 1);
  return map;
}

}  // namespace tetherfs::control
