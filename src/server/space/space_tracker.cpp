#include "server/space/space_tracker.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kReportLifetime = std::chrono::milliseconds(250);
constexpr runtime::Duration kRequestTimeout = std::chrono::milliseconds(250);

// A server without a failure domain is identified by its id.
using DomainBytes = std::map<std::pair<std::string, std::uint32_t>, std::uint64_t>;

// Returns how many bytes fit `replica_count` times. A domain takes at most one copy of each, so the
// largest domains may have space that stays unused.
std::uint64_t compute_replicated_bytes(const DomainBytes& domains, std::uint32_t replica_count) {
  std::multiset<std::uint64_t, std::greater<>> sizes;
  std::uint64_t total_bytes = 0;
  for (const auto& [domain, byte_count] : domains) {
    if (byte_count > 0) sizes.insert(byte_count);
    total_bytes += byte_count;
  }
  for (const std::uint64_t byte_count : sizes) {
    if (replica_count == 1 || byte_count <= total_bytes / replica_count) break;
    total_bytes -= byte_count;
    --replica_count;
  }
  return total_bytes / replica_count;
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
  DomainBytes total_bytes;
  DomainBytes available_bytes;
  for (const proto::ServerInfo& server : map->servers()) {
    const proto::Space& space = reports_[ServerId{server.id()}].space;
    if (space.total_bytes() == 0) continue;  // The server has not answered yet.
    const std::pair domain(server.failure_domain(),
                           server.failure_domain().empty() ? server.id() : 0);
    const std::uint64_t server_count = server_counts_by_volume[space.volume_id()];
    total_bytes[domain] += space.total_bytes() / server_count;
    available_bytes[domain] += space.available_bytes() / server_count;
  }
  const auto replica_count = static_cast<std::uint32_t>(std::max<std::size_t>(
      std::min<std::size_t>(control::get_group_size(*map), total_bytes.size()), 1));
  proto::Space sum;
  sum.set_total_bytes(compute_replicated_bytes(total_bytes, replica_count));
  sum.set_available_bytes(compute_replicated_bytes(available_bytes, replica_count));
  co_return sum;
}

Task<proto::Response> SpaceTracker::handle_request(const proto::GetSpaceRequest& request) {
  proto::Response response;
  *response.mutable_space() =
      request.of_file_system() ? co_await measure_file_system() : get_own_space_();
  co_return response;
}

}  // namespace tetherfs::server
