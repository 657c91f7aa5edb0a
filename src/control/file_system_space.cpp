#include "control/file_system_space.h"

#include <algorithm>
#include <map>

#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/space.h"
#include "protocol/stripe.h"

namespace tetherfs::control {
namespace {

// Returns how many bytes of files fit into `domains`, once they are converted.
std::uint64_t compute_file_bytes(const protocol::DomainBytes& domains,
                                 const proto::ClusterMap& map) {
  const proto::ErasureCode& code = map.coding().code();
  if (map.coding().is_conversion_enabled() && protocol::is_code_valid(code)) {
    const std::uint32_t fragment_count = protocol::get_fragment_count(code);
    const std::uint64_t raw_bytes =
        protocol::compute_usable_bytes(domains, fragment_count, code.parity_count());
    if (raw_bytes > 0) return raw_bytes / fragment_count * code.data_count();
  }
  const auto replica_count = static_cast<std::uint32_t>(std::max<std::size_t>(
      std::min<std::size_t>(control::get_group_size(map), domains.size()), 1));
  return protocol::compute_usable_bytes(domains, replica_count, 1) / replica_count;
}

}  // namespace

proto::Space sum_file_system_space(const proto::ClusterMap& map,
                                   absl::FunctionRef<proto::Space(ServerId)> get_space) {
  std::map<std::uint64_t, std::uint64_t> server_counts_by_volume;
  for (const proto::ServerInfo& server : map.servers()) {
    ++server_counts_by_volume[get_space(ServerId{server.id()}).volume_id()];
  }
  protocol::DomainBytes total_bytes;
  protocol::DomainBytes available_bytes;
  for (const proto::ServerInfo& server : map.servers()) {
    const proto::Space space = get_space(ServerId{server.id()});
    if (space.total_bytes() == 0 || protocol::lacks_writable_disk(space)) continue;
    const protocol::FailureDomain domain = protocol::get_failure_domain(map, server.id());
    const std::uint64_t server_count = server_counts_by_volume[space.volume_id()];
    total_bytes[domain] += space.total_bytes() / server_count;
    available_bytes[domain] += space.available_bytes() / server_count;
  }
  proto::Space sum;
  sum.set_total_bytes(compute_file_bytes(total_bytes, map));
  sum.set_available_bytes(compute_file_bytes(available_bytes, map));
  return sum;
}

double compute_fill_percent(const ClusterHealth& health) {
  double max_percent = 0;
  for (const bool is_metadata : {false, true}) {
    const proto::Space sum = sum_file_system_space(*health.map, [&](ServerId id) {
      const ServerHealth* server = health.find_server(id);
      if (server == nullptr || server->error) return proto::Space();
      return is_metadata ? server->status.disk_space() : server->get_chunk_space();
    });
    if (sum.total_bytes() == 0) continue;
    const double available_fraction =
        static_cast<double>(sum.available_bytes()) / static_cast<double>(sum.total_bytes());
    max_percent = std::max(max_percent, 100 * (1 - available_fraction));
  }
  return max_percent;
}

}  // namespace tetherfs::control
