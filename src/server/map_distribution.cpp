#include "server/map_distribution.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <tuple>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "protocol/cluster_map.h"
#include "protocol/map_update.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

// Also bounds how long a server follows a control replica that is cut off from its group.
constexpr runtime::Duration kMaxWaitTime = std::chrono::seconds(1);
constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(20);
// Covers the versions of a repair that an idle client misses between two of its polls.
constexpr std::size_t kMaxUpdateCount = 64;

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

Task<void> MapPublisher::answer_request(const proto::GetClusterMapRequest& request,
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
  if (is_newer()) fill_response(request.known_checksum(), response);
}

void MapPublisher::fill_response(std::uint64_t known_checksum, proto::Response& response) const {
  const auto first = std::ranges::find(updates_, known_checksum, &proto::MapUpdate::base_checksum);
  if (first == updates_.end()) {
    *response.mutable_cluster_map() = cluster_map_;
    return;
  }
  std::set<GroupId> changed_groups;
  for (auto update = first; update != updates_.end(); ++update) {
    for (const proto::GroupPlacement& group : update->groups()) {
      changed_groups.insert(GroupId{group.group()});
    }
  }
  proto::MapUpdate& update = *response.mutable_map_update();
  *update.mutable_header() = updates_.back().header();
  update.set_base_checksum(known_checksum);
  update.set_skipped_version_count(first->skipped_version_count() + cluster_map_.version() -
                                   first->header().version());
  for (const GroupId group : changed_groups) {
    *update.add_groups() = *protocol::find_group(cluster_map_, group);
  }
}

void MapPublisher::publish_map(const proto::ClusterMap& next) {
  // A forced recovery of the control group can lose groups, which an update cannot express.
  if (protocol::lacks_groups_of(next, cluster_map_)) {
    updates_.clear();
  } else {
    if (updates_.size() == kMaxUpdateCount) updates_.pop_front();
    updates_.push_back(protocol::compute_map_update(cluster_map_, next));
    updates_.back().set_base_checksum(protocol::compute_map_checksum(cluster_map_));
  }
  cluster_map_ = next;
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
