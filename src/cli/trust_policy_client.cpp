#include "cli/trust_policy_client.h"

#include <algorithm>
#include <thread>
#include <utility>

#include <fmt/core.h>

#include "cli/admin_connection.h"
#include "cli/cluster_health.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};

Task<Result<proto::Response>> call_leader(rpc::Router& router, proto::Request request,
                                          runtime::MonotonicTime deadline) {
  const Result<void> status = co_await router.refresh_cluster_map(deadline);
  if (!status) co_return status.error();
  co_return co_await router.call(std::move(request), deadline);
}

}  // namespace

TrustPolicyClient::TrustPolicyClient(client::ClientConfig config,
                                     std::chrono::duration<double> timeout)
    : config_(std::move(config)), timeout_(std::chrono::ceil<runtime::Duration>(timeout)) {}

std::set<runtime::KeyId> TrustPolicyClient::fetch_revoked_keys() const {
  proto::Request request;
  request.mutable_get_cluster_map()->set_from_control_group(true);
  const proto::ClusterMap map = call_control_group(std::move(request));
  std::set<runtime::KeyId> keys;
  for (const std::uint64_t id : map.trust_policy().revoked_keys()) keys.insert(runtime::KeyId{id});
  return keys;
}

void TrustPolicyClient::add_authority(const runtime::Certificate& authority) const {
  proto::Request request;
  request.mutable_add_trust_policy()->add_authorities(authority.encode_pem());
  wait_for_servers(call_control_group(std::move(request)).version());
}

void TrustPolicyClient::revoke_key(runtime::KeyId key) const {
  proto::Request request;
  request.mutable_add_trust_policy()->add_revoked_keys(to_underlying(key));
  wait_for_servers(call_control_group(std::move(request)).version());
}

proto::ClusterMap TrustPolicyClient::call_control_group(proto::Request request) const {
  request.set_group(to_underlying(kControlGroup));
  AdminConnection connection(config_);
  rpc::Router router(connection.loop, connection.pool, rpc::make_seed_map(config_.servers));
  Result<proto::Response> response = connection.run_task(
      call_leader(router, std::move(request), connection.loop.get_monotonic_time() + timeout_));
  if (response) return std::move(*response->mutable_cluster_map());
  if (response.has_error(Error::kNotPermitted)) {
    throw SetupError(fmt::format("{}: this command needs an admin key", config_.key_file.string()));
  }
  throw SetupError(fmt::format("the control group failed: {}", get_message(response.error())));
}

void TrustPolicyClient::wait_for_servers(std::uint64_t map_version) const {
  const auto is_behind = [map_version](const ServerHealth& server) {
    return !server.error && server.status.map_version() < map_version;
  };
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  ClusterHealth health = collect_cluster_health(config_);
  while (std::ranges::any_of(health.servers, is_behind)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw SetupError(fmt::format("the change is stored, but server {} has not adopted it yet",
                                   std::ranges::find_if(health.servers, is_behind)->info.id()));
    }
    std::this_thread::sleep_for(kPollInterval);
    health = collect_cluster_health(config_);
  }
  for (const ServerHealth& server : health.servers) {
    if (!server.error) continue;
    print_error(fmt::format("warning: server {} did not confirm the change", server.info.id()));
  }
}

}  // namespace tetherfs::cli
