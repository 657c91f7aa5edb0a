#include "control/placement/topology.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <tuple>

#include <absl/algorithm/container.h>

#include "protocol/cluster_map.h"

namespace tetherfs::control {
namespace {

// Returns the failure domain of each server id, as the id of the domain's first server.
std::vector<std::uint32_t> index_domains(const proto::ClusterMap& map) {
  std::vector<std::uint32_t> domains(map.last_server_id() + 1);
  std::map<std::string_view, std::uint32_t> domains_by_name;
  for (const proto::ServerInfo& server : map.servers()) {
    const auto entry = domains_by_name.try_emplace(server.failure_domain(), server.id()).first;
    domains[server.id()] = server.failure_domain().empty() ? server.id() : entry->second;
  }
  return domains;
}

// Returns the element `distance` steps after ring[index]. `distance` may be negative.
std::uint32_t get_cyclic(ServerSpan ring, int index, int distance) {
  const auto size = static_cast<int>(ring.size());
  return ring[((index + distance) % size + size) % size];
}

}  // namespace

bool is_permanent(const proto::ServerInfo& server) {
  return server.state() == proto::ServerInfo::ACTIVE ||
         server.state() == proto::ServerInfo::DRAINED;
}

std::uint32_t count_failure_domains(const proto::ClusterMap& map) {
  const std::vector<std::uint32_t> domains = index_domains(map);
  std::set<std::uint32_t> distinct_domains;
  for (const proto::ServerInfo& server : map.servers()) {
    if (is_permanent(server)) distinct_domains.insert(domains[server.id()]);
  }
  return distinct_domains.size();
}

std::uint32_t get_group_size(const proto::ClusterMap& map) {
  return std::min(map.policy().replica_count(), count_failure_domains(map));
}

void insert_into_ring(proto::ClusterMap& map, const proto::ServerInfo& server) {
  const std::vector<std::uint32_t> domains = index_domains(map);
  std::vector<int> replica_counts(domains.size());
  for (const proto::GroupPlacement* group : protocol::list_groups(map)) {
    for (const std::uint32_t member : group->servers()) ++replica_counts[member];
  }

  // Rates the position before ring[index]. A higher result is better.
  const auto rate_position = [&](int index) {
    int distance_before = kMaxRingSpan;
    int distance_after = kMaxRingSpan;
    int nearby_replica_count = 0;
    for (int distance = kMaxRingSpan; distance > 0; --distance) {
      const std::uint32_t before = get_cyclic(map.ring(), index, -distance);
      const std::uint32_t after = get_cyclic(map.ring(), index, distance - 1);
      if (domains[before] == domains[server.id()]) distance_before = distance;
      if (domains[after] == domains[server.id()]) distance_after = distance;
      nearby_replica_count += (replica_counts[before] + replica_counts[after])
                              << (kMaxRingSpan - distance);
    }
    return std::tuple(distance_before + distance_after, std::min(distance_before, distance_after),
                      nearby_replica_count);
  };
  int best_index = 0;
  for (int index = 1; index < map.ring_size(); ++index) {
    if (rate_position(index) > rate_position(best_index)) best_index = index;
  }
  auto& ring = *map.mutable_ring();
  ring.Add(server.id());
  std::rotate(ring.begin() + best_index, ring.end() - 1, ring.end());
}

ServerList exclude_server(ServerSpan servers, std::uint32_t server) {
  ServerList others;
  std::ranges::remove_copy(servers, std::back_inserter(others), server);
  return others;
}

Topology::Topology(const proto::ClusterMap& map, const ClusterObservation& observation)
    : ring_(map.ring().begin(), map.ring().end()), servers_(map.last_server_id() + 1) {
  const std::vector<std::uint32_t> domains = index_domains(map);
  std::set<std::uint32_t> usable_domains;
  for (const proto::ServerInfo& info : map.servers()) {
    Server& server = servers_[info.id()];
    server.state = info.state();
    server.is_permanent = is_permanent(info);
    server.is_drained = info.state() == proto::ServerInfo::DRAINED || info.drained_start_id() != 0;
    server.is_usable =
        info.state() == proto::ServerInfo::ACTIVE && observation.get_server(info.id()).is_reachable;
    server.domain = domains[info.id()];
    if (server.is_usable) usable_domains.insert(server.domain);
  }
  usable_domains_.assign(usable_domains.begin(), usable_domains.end());

  for (int index = 0; index < std::ssize(ring_); ++index) {
    Server& server = servers_[ring_[index]];
    server.ring_index = index;
    const int neighbor_count = std::min(2 * kMaxRingSpan, map.ring_size() - 1);
    for (int rank = 1; rank <= neighbor_count; ++rank) {
      server.neighbors.push_back(
          get_cyclic(ring_, index, rank % 2 == 1 ? (rank + 1) / 2 : -rank / 2));
    }
  }
}

bool Topology::can_join(std::uint32_t server, ServerSpan members) const {
  return is_usable(server) && std::ranges::none_of(members, [&](std::uint32_t member) {
           return servers_[member].domain == servers_[server].domain;
         });
}

bool Topology::has_spare_server(ServerSpan members) const {
  return std::ranges::any_of(usable_domains_, [&](std::uint32_t domain) {
    return std::ranges::none_of(
        members, [&](std::uint32_t member) { return servers_[member].domain == domain; });
  });
}

int Topology::get_excess_span(ServerSpan members, std::uint32_t server) const {
  const auto size = static_cast<int>(ring_.size());
  // In a ring this small, no placement exceeds the bound on peers.
  if (size <= 2 * kMaxRingSpan + 1) return 0;
  absl::InlinedVector<int, 6> indexes = {servers_[server].ring_index};
  for (const std::uint32_t member : members) indexes.push_back(servers_[member].ring_index);
  absl::c_sort(indexes);
  int largest_gap = indexes.front() + size - indexes.back();
  for (std::size_t rank = 1; rank < indexes.size(); ++rank) {
    largest_gap = std::max(largest_gap, indexes[rank] - indexes[rank - 1]);
  }
  return std::max(0, size - largest_gap - kMaxRingSpan);
}

double Topology::compute_mean(std::span<const double> values) const {
  double sum = 0;
  int server_count = 0;
  for (const std::uint32_t server : ring_) {
    sum += values[server];
    if (servers_[server].is_permanent) ++server_count;
  }
  return sum / std::max(server_count, 1);
}

bool is_leader_pinned(const proto::GroupPlacement& group, const Topology& topology) {
  constexpr std::size_t kMinServerCount = 10;
  return GroupId{group.group()} == kRootPartition && topology.get_ring().size() >= kMinServerCount;
}

bool is_steady(const proto::GroupPlacement& group, const Topology& topology,
               const GroupObservation& observation) {
  return !group.has_move() && std::ranges::all_of(group.servers(), [&](std::uint32_t server) {
    return topology.is_usable(server) &&
           absl::c_linear_search(observation.caught_up_servers, server);
  });
}

}  // namespace tetherfs::control
