#include "control/file_system_space.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <utility>

#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/space.h"
#include "protocol/stripe.h"

namespace tetherfs::control {
namespace {

struct Capacity {
  std::uint64_t file_bytes = 0;
  std::uint64_t disk_bytes = 0;  // What their replicas and fragments take.
};

struct DomainSpace {
  protocol::DomainBytes total_bytes;
  protocol::DomainBytes available_bytes;
};

// Returns what fits into `domains`, once as many files as possible are converted.
Capacity compute_capacity(protocol::DomainBytes domains, const proto::ClusterMap& map) {
  const proto::ErasureCode& code = map.coding().code();
  Capacity coded;
  if (map.coding().is_conversion_enabled() && protocol::is_code_valid(code)) {
    const std::uint32_t fragment_count = protocol::get_fragment_count(code);
    const std::uint64_t length =
        protocol::compute_usable_bytes(domains, fragment_count, code.parity_count()) /
        fragment_count;
    coded = {.file_bytes = length * code.data_count(), .disk_bytes = length * fragment_count};
    for (auto& [domain, servers] : domains) {
      std::uint64_t domain_bytes = length * code.parity_count();
      for (std::uint64_t& byte_count : servers) {
        const std::uint64_t fragment_bytes = std::min({byte_count, length, domain_bytes});
        byte_count -= fragment_bytes;
        domain_bytes -= fragment_bytes;
      }
    }
  }
  const auto replica_count = static_cast<std::uint32_t>(std::max<std::size_t>(
      std::min<std::size_t>(control::get_group_size(map), domains.size()), 1));
  const std::uint64_t replica_bytes = protocol::compute_usable_bytes(domains, replica_count, 1);
  return {.file_bytes = coded.file_bytes + replica_bytes / replica_count,
          .disk_bytes = coded.disk_bytes + replica_bytes};
}

DomainSpace group_by_domain(const proto::ClusterMap& map,
                            absl::FunctionRef<proto::Space(ServerId)> get_space) {
  std::map<std::uint64_t, std::uint64_t> server_counts_by_volume;
  for (const proto::ServerInfo& server : map.servers()) {
    ++server_counts_by_volume[get_space(ServerId{server.id()}).volume_id()];
  }
  DomainSpace domains;
  for (const proto::ServerInfo& server : map.servers()) {
    const proto::Space space = get_space(ServerId{server.id()});
    if (space.total_bytes() == 0 || protocol::lacks_writable_disk(space)) continue;
    const protocol::FailureDomain domain = protocol::get_failure_domain(map, server.id());
    const std::uint64_t server_count = server_counts_by_volume[space.volume_id()];
    domains.total_bytes[domain].push_back(space.total_bytes() / server_count);
    domains.available_bytes[domain].push_back(space.available_bytes() / server_count);
  }
  return domains;
}

std::uint64_t sum_bytes(const protocol::DomainBytes& domains) {
  std::uint64_t byte_count = 0;
  for (const auto& [domain, servers] : domains)
    byte_count = std::accumulate(servers.begin(), servers.end(), byte_count);
  return byte_count;
}

// Returns the share that would be available once the data is spread in the best way.
double compute_balanced_available_share(const DomainSpace& domains, const proto::ClusterMap& map) {
  const std::uint64_t used_bytes =
      sum_bytes(domains.total_bytes) - sum_bytes(domains.available_bytes);
  return 1 - static_cast<double>(used_bytes) /
                 static_cast<double>(compute_capacity(domains.total_bytes, map).disk_bytes);
}

enum class SpaceKind : std::uint8_t { kChunks, kMetadata };

bool is_server_steady(const ServerHealth& server) {
  const auto is_active = [&](const proto::DiskRecord& record) {
    return record.state() == proto::DiskRecord::ACTIVE &&
           std::ranges::any_of(server.status.disks(), [&](const proto::DiskStatus& disk) {
             return disk.record().id() == record.id() && disk.has_space();
           });
  };
  const auto has_surplus_files = [](const proto::ReplicaStatus& replica) {
    return replica.is_reconciling_chunks() || replica.has_duplicate_chunks();
  };
  return !server.error && server.info.state() == proto::ServerInfo::ACTIVE &&
         !server.status.is_recovering() && std::ranges::all_of(server.info.disks(), is_active) &&
         std::ranges::none_of(server.status.replicas(), has_surplus_files);
}

// A fault, a move and a forced recovery each leave files of unknown size, or take away space, for
// a limited time. So only the disks of a steady cluster show what the users' files need.
bool is_cluster_steady(const ClusterHealth& health) {
  const proto::ClusterMap& map = *health.map;
  const auto is_group_steady = [&](const proto::GroupPlacement& group) {
    return !group.has_move() && group.recovery_term() <= map.coding().collectable_recovery_term();
  };
  return !map.awaits_tree_repair() && std::ranges::all_of(health.servers, is_server_steady) &&
         std::ranges::all_of(map.partitions(), is_group_steady) &&
         std::ranges::all_of(map.chunk_groups(), is_group_steady);
}

// Counts a quarantined log and store as available.
proto::Space get_server_space(const ServerHealth& server, SpaceKind kind) {
  const proto::Space& directory_space = server.status.disk_space();
  proto::Space space = kind == SpaceKind::kMetadata ? directory_space : server.get_chunk_space();
  if (space.volume_id() == directory_space.volume_id()) {
    space.set_available_bytes(std::min(
        space.total_bytes(), space.available_bytes() + directory_space.quarantined_bytes()));
  }
  return space;
}

// Returns the bytes of deleted files that the chunk groups have yet to free, or nothing if that is
// unknown. A group deletes no fragment until all its voters have logged that.
std::optional<std::uint64_t> count_reclaimable_bytes(const ClusterHealth& health) {
  std::uint64_t byte_count = 0;
  for (const GroupHealth& group : health.groups) {
    if (!is_chunk_group(GroupId{group.placement.group()})) continue;
    if (!group.leader) return std::nullopt;
    if (!group.leader->has_coding() || !health.map->coding().has_code()) continue;
    if (std::ssize(group.caught_up_servers) < group.leader->membership().voters_size())
      return std::nullopt;
    const proto::CodingStatus& coding = group.leader->coding();
    if (!coding.lacks_conversion_targets())
      byte_count += protocol::count_excess_garbage_bytes(coding.totals());
  }
  return byte_count;
}

// Returns 0 if the space is unknown.
double compute_fill_percent(const ClusterHealth& health, SpaceKind kind,
                            std::uint64_t reclaimable_bytes) {
  std::map<ServerId, proto::Space> spaces;
  for (const ServerHealth& server : health.servers)
    spaces[ServerId{server.info.id()}] = get_server_space(server, kind);
  const auto get_space = [&](ServerId id) { return spaces[id]; };
  const proto::Space sum = sum_file_system_space(*health.map, get_space);
  if (sum.total_bytes() == 0) return 0;
  double available_share = static_cast<double>(sum.available_bytes() + reclaimable_bytes) /
                           static_cast<double>(sum.total_bytes());
  // Chunks are balanced by capacity, so the excess of the fullest domains will move unless each
  // domain must hold a replica of everything.
  if (const DomainSpace domains = group_by_domain(*health.map, get_space);
      kind == SpaceKind::kChunks &&
      (health.map->coding().has_code() ||
       std::cmp_greater(domains.total_bytes.size(), get_group_size(*health.map)))) {
    available_share =
        std::max(available_share, compute_balanced_available_share(domains, *health.map));
  }
  return 100 * (1 - available_share);
}

}  // namespace

proto::Space sum_file_system_space(const proto::ClusterMap& map,
                                   absl::FunctionRef<proto::Space(ServerId)> get_space) {
  const DomainSpace domains = group_by_domain(map, get_space);
  proto::Space sum;
  sum.set_total_bytes(compute_capacity(domains.total_bytes, map).file_bytes);
  sum.set_available_bytes(compute_capacity(domains.available_bytes, map).file_bytes);
  return sum;
}

double compute_fill_percent(const ClusterHealth& health) {
  const std::optional<std::uint64_t> reclaimable_bytes = count_reclaimable_bytes(health);
  if (!reclaimable_bytes || !is_cluster_steady(health)) return 0;
  // Without data disks, the data directories hold the fragments.
  const bool has_data_disks = std::ranges::any_of(
      health.map->servers(), [](const auto& server) { return !server.disks().empty(); });
  return std::max(
      compute_fill_percent(health, SpaceKind::kChunks, *reclaimable_bytes),
      compute_fill_percent(health, SpaceKind::kMetadata, has_data_disks ? 0 : *reclaimable_bytes));
}

}  // namespace tetherfs::control
