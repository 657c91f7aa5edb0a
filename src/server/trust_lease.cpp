#include "server/trust_lease.h"

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <set>
#include <utility>

#include <spdlog/spdlog.h>

#include "control/trust_policy.h"
#include "protocol/cluster_map.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::server {
namespace {

constexpr runtime::Duration kRenewalInterval = std::chrono::seconds(3);
constexpr runtime::Duration kRetryInterval = std::chrono::milliseconds(100);
// While the lease is valid, the servers outside the control group are asked only after this delay.
constexpr runtime::Duration kControlGroupTimeout = std::chrono::seconds(1);

}  // namespace

// Collects the map versions of other servers. A silent server delays no request to another.
class TrustLease::Renewal {
 public:
  Renewal(TrustLease& lease, const Context& context) : lease_(lease), context_(context) {}

  Task<void> run_for_one_interval() {
    runtime::EventLoop& loop = context_.loop;
    while (!try_extend_lease()) {
      const runtime::MonotonicTime now = loop.get_monotonic_time();
      if (now >= start_time_ + kRenewalInterval) co_return;
      const rpc::SharedClusterMap map = context_.router.get_cluster_map();
      for (const std::uint32_t server : map->control_group().servers()) ask_server(server);
      if (!lease_.is_valid(now) || now >= start_time_ + kControlGroupTimeout) {
        for (const proto::ServerInfo& server : map->servers()) ask_server(server.id());
      }
      co_await runtime::sleep_for(loop, kRetryInterval);
    }
    co_await runtime::sleep_for(loop, start_time_ + kRenewalInterval - loop.get_monotonic_time());
  }

 private:
  void ask_server(std::uint32_t server) {
    if (!map_versions_.contains(server) && pending_servers_.insert(server).second)
      requests_.spawn(fetch_map_version(server));
  }

  Task<void> fetch_map_version(std::uint32_t server) {
    proto::Request request;
    request.mutable_get_cluster_map()->set_known_version(std::numeric_limits<std::uint64_t>::max());
    const Result<proto::Response> response =
        co_await context_.pool.call({ServerId{server}}, request, start_time_ + kRenewalInterval);
    pending_servers_.erase(server);
    if (!response || response->error() != 0) co_return;
    map_versions_.emplace(server, response->map_version());
    context_.router.observe_map_version(ServerId{server}, response->map_version());
    try_extend_lease();
  }

  bool try_extend_lease() {
    // The router has a map before the server stores it, which a stalled disk delays.
    const proto::ClusterMap& map = *context_.router.get_cluster_map();
    if (context_.stored_map.trust_policy().revoked_keys_size() <
        map.trust_policy().revoked_keys_size()) {
      return false;
    }
    std::set<std::uint32_t> servers;
    for (const auto& [server, version] : map_versions_) {
      if (version <= map.version()) servers.insert(server);
    }
    if (!protocol::has_majority_of_any_group(map, servers)) return false;
    lease_.end_time_ = start_time_ + control::kTrustLeaseDuration;
    return true;
  }

  TrustLease& lease_;
  const Context& context_;
  const runtime::MonotonicTime start_time_ = context_.loop.get_monotonic_time();
  std::map<std::uint32_t, std::uint64_t> map_versions_{{to_underlying(context_.self), 0}};
  std::set<std::uint32_t> pending_servers_;
  runtime::TaskScope requests_;
};

Task<void> TrustLease::renew_periodically(Context context) {
  // The constructor's caller may not be the loop's thread.
  co_await runtime::sleep_for(context.loop, {});
  for (bool was_valid = true;;) {
    Renewal renewal(*this, context);
    co_await renewal.run_for_one_interval();
    const bool is_now_valid = is_valid(context.loop.get_monotonic_time());
    if (std::exchange(was_valid, is_now_valid) == is_now_valid) continue;
    if (is_now_valid) {
      spdlog::info("serving clients: a majority of a group answers");
    } else {
      spdlog::warn("refusing clients: no majority of any group answers, so a key may be revoked");
    }
  }
}

}  // namespace tetherfs::server
