#include "server/space/space_tracker.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include "control/file_system_space.h"
#include "protocol/cluster_map.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kReportLifetime = std::chrono::milliseconds(250);
constexpr runtime::Duration kRequestTimeout = std::chrono::milliseconds(250);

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

  co_return control::sum_file_system_space(
      *map, [this](ServerId server) { return reports_[server].space; });
}

Task<proto::Response> SpaceTracker::handle_request(const proto::GetSpaceRequest& request) {
  proto::Response response;
  *response.mutable_space() =
      request.of_file_system() ? co_await measure_file_system() : get_own_space_();
  co_return response;
}

}  // namespace tetherfs::server
