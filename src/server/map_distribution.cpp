#include "server/map_distribution.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "protocol/cluster_map.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

// Also bounds how long a server follows a control replica that is cut off from its group.
constexpr runtime::Duration kMaxWaitTime = std::chrono::seconds(1);
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(20);

// Returns `self` only if it is the only host of the control group.
ServerId choose_control_host(runtime::EventLoop& loop, const proto::ClusterMap& map,
                             ServerId self) {
  std::vector<ServerId> hosts;
  for (const std::uint32_t host : map.control_group().servers()) {
    if (ServerId{host} != self) hosts.push_back(ServerId{host});
  }
  return hosts.empty() ? self : hosts[loop.generate_random() % hosts.size()];
}

ServerId choose_any_server(runtime::EventLoop& loop, const proto::ClusterMap& map) {
  return ServerId{map.servers(static_cast<int>(loop.generate_random() % map.servers_size())).id()};
}

}  // namespace

Task<void> MapWaiters::answer_request(const proto::GetClusterMapRequest& request,
                                      proto::Response& response) {
  const auto is_newer = [&] { return cluster_map_.version() > request.known_version(); };
  if (!is_newer() && request.wait_milliseconds() > 0) {
    const auto waiter = waiters_.emplace(waiters_.end(), loop_);
    const absl::Cleanup erase_waiter = [&] { waiters_.erase(waiter); };
    runtime::Timer timeout(loop_);
    timeout.start_after(std::min<runtime::Duration>(
                            std::chrono::milliseconds(request.wait_milliseconds()), kMaxWaitTime),
                        [waiter] { waiter->set_value({}); });
    co_await waiter->get_future();
  }
  if (is_newer()) *response.mutable_cluster_map() = cluster_map_;
}

void MapWaiters::wake_all() {
  for (const auto& waiter : waiters_) waiter.set_value({});
}

Task<void> watch_cluster_map(runtime::EventLoop& loop, rpc::Router& router, ServerId self) {
  // The constructor's caller may not be the loop's thread.
  co_await runtime::sleep_for(loop, {});
  while (true) {
    const ServerId host = choose_control_host(loop, *router.get_cluster_map(), self);
    if (co_await router.fetch_cluster_map(host, kMaxWaitTime)) continue;
    // The control group may have moved while this server was down.
    std::ignore =
        co_await router.fetch_cluster_map(choose_any_server(loop, *router.get_cluster_map()));
    co_await runtime::sleep_for(loop, kRetryDelay);
  }
}

}  // namespace tetherfs::server
