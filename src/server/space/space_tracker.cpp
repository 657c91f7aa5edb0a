#include "server/space/space_tracker.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "protocol/stripe.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kReportLifetime = std::chrono::milliseconds(250);
constexpr runtime::Duration kRequestTimeout = std::chrono::milliseconds(250);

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

bool SpaceTracker::has_full_replica(GroupId group) {
  const proto::GroupPlacement* placement = protocol::find_group(*router_.get_cluster_map(), group);
  if (placement == nullptr) return false;
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  return std::ranges::any_of(placement->servers(), [&](std::uint32_t server) {
    Report& report = reports_[ServerId{server}];
    if (now >= report.expiry && !std::exchange(report.is_watched, true)) {
      watches_.spawn(watch_server(ServerId{server}));
    }
    return report.space.is_full();
  });
}

Task<void> SpaceTracker::refresh_report(ServerId server) {
  Report& report = reports_[server];
  if (server == server_) {
    report.space = get_own_space_();
  } else {
    proto::Request request;
    request.mutable_get_space();
    const auto response = co_await router_.call_endpoint(
        {server, 0}, std::move(request), loop_.get_monotonic_time() + kRequestTimeout);
    report.space.set_is_full(false);
    if (response) report.space = response->space();
  }
  report.expiry = loop_.get_monotonic_time() + kReportLifetime;
}

Task<void> SpaceTracker::watch_server(ServerId server) {
  Report& report = reports_[server];
  co_await refresh_report(server);
  while (report.space.is_full()) {
    co_await runtime::sleep_for(loop_, kReportLifetime);
    co_await refresh_report(server);
  }
  report.is_watched = false;
}

Task<proto::Space> SpaceTracker::measure_file_system() {
  const rpc::SharedClusterMap map = router_.get_cluster_map();
  std::vector<Task<void>> refreshes;
  for (const proto::ServerInfo& server : map->servers()) {
    if (loop_.get_monotonic_time() >= reports_[ServerId{server.id()}].expiry) {
      refreshes.push_back(refresh_report(ServerId{server.id()}));
    }
  }
  co_await runtime::when_all(loop_, std::move(refreshes));

  std::map<std::uint64_t, std::uint64_t> server_counts_by_volume;
  for (const proto::ServerInfo& server : map->servers()) {
    ++server_counts_by_volume[reports_[ServerId{server.id()}].space.volume_id()];
  }
  protocol::DomainBytes total_bytes;
  protocol::DomainBytes available_bytes;
  for (const proto::ServerInfo& server : map->servers()) {
    const proto::Space& space = reports_[ServerId{server.id()}].space;
    if (space.total_bytes() == 0) continue;  // The server has not answered yet.
    const protocol::FailureDomain domain = protocol::get_failure_domain(*map, server.id());
    const std::uint64_t server_count = server_counts_by_volume[space.volume_id()];
    total_bytes[domain] += space.total_bytes() / server_count;
    available_bytes[domain] += space.available_bytes() / server_count;
  }
  proto::Space sum;
  sum.set_total_bytes(compute_file_bytes(total_bytes, *map));
  sum.set_available_bytes(compute_file_bytes(available_bytes, *map));
  co_return sum;
}

Task<proto::Response> SpaceTracker::handle_request(const proto::GetSpaceRequest& request) {
  proto::Response response;
  *response.mutable_space() =
      request.of_file_system() ? co_await measure_file_system() : get_own_space_();
  co_return response;
}

}  // namespace tetherfs::server
