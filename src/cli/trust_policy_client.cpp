#include "cli/trust_policy_client.h"

#include <algorithm>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "cli/cluster_health.h"
#include "cli/membership.h"
#include "cli/options.h"
#include "control/trust_policy.h"
#include "protocol/cluster_map.h"

namespace tetherfs::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
// Covers a difference in the rates of the clocks.
constexpr std::chrono::seconds kTrustLeaseMargin{1};

std::set<std::uint32_t> list_silent_servers(const ClusterHealth& health) {
  std::set<std::uint32_t> ids;
  for (const ServerHealth& server : health.servers) {
    if (server.error) ids.insert(server.info.id());
  }
  return ids;
}

// The other servers of `health` have stored a revocation. Returns once the silent ones have either
// learned it or lost their trust leases.
void wait_for_silent_servers(const ClusterHealth& health) {
  const std::set<std::uint32_t> ids = list_silent_servers(health);
  const std::string names = fmt::format("server {}", fmt::join(ids, " and server "));
  if (protocol::has_majority_of_any_group(*health.map, ids)) {
    throw UnavailableError(fmt::format(
        "the revocation is stored, but {} did not confirm it and may still accept the key; repeat "
        "the command when every group has its majority",
        names));
  }
  constexpr std::chrono::seconds kWaitTime = control::kTrustLeaseDuration + kTrustLeaseMargin;
  print_error(fmt::format(
      "{} did not confirm the change; waiting {} s, until a cut-off server refuses client keys",
      names, kWaitTime.count()));
  std::this_thread::sleep_for(kWaitTime);
}

// A removed server is not among the silent ones, but may have been cut off with its replicas.
void wait_for_removed_servers(const ClusterHealth& health) {
  std::chrono::milliseconds lease_time{};
  for (const ServerHealth& server : health.servers) {
    const auto& counters = server.status.counters();
    if (const auto counter = counters.find(control::kRemovedServerLeaseCounter);
        counter != counters.end()) {
      lease_time = std::max(lease_time, std::chrono::milliseconds(counter->second));
    }
  }
  if (lease_time.count() == 0) return;
  const auto wait_time = std::chrono::ceil<std::chrono::seconds>(lease_time) + kTrustLeaseMargin;
  print_error(fmt::format(
      "a server may have been removed recently; waiting {} s, until it refuses client keys",
      wait_time.count()));
  std::this_thread::sleep_for(wait_time);
}

// Returns false if the trust lease covers none of `keys`.
bool may_include_client_key(const runtime::KeyAuthority& authority,
                            const std::vector<runtime::KeyId>& keys) {
  std::set<runtime::KeyId> ids(keys.begin(), keys.end());
  for (const runtime::Certificate& key : authority.list_certificates()) {
    const runtime::Role role = key.get_subject().principal.role;
    if (role == runtime::Role::kServer || role == runtime::Role::kAdmin) ids.erase(key.get_id());
  }
  return !ids.empty();
}

}  // namespace

bool is_revoked(const runtime::Certificate& key, const std::set<runtime::KeyId>& revoked_keys) {
  return revoked_keys.contains(key.get_id()) || revoked_keys.contains(key.get_issuer_id());
}

std::string describe_key(const runtime::Certificate& key) {
  return fmt::format("{} ({})", runtime::format_key_id(key.get_id()),
                     runtime::describe_principal(key.get_subject().principal));
}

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

std::vector<runtime::Certificate> TrustPolicyClient::list_valid_keys(
    const runtime::KeyAuthority& authority) const {
  std::vector<runtime::Certificate> keys = authority.list_certificates();
  const std::set<runtime::KeyId> revoked_keys = fetch_revoked_keys();
  std::erase_if(keys, [&](const auto& key) { return is_revoked(key, revoked_keys); });
  return keys;
}

void TrustPolicyClient::require_clients_to_trust_authority(
    const runtime::KeyAuthority& authority) const {
  const runtime::Key& signing_key = authority.get_signing_key();
  if (signing_key.authorities.size() == 1) return;
  const auto is_old_client_key = [&](const runtime::Certificate& key) {
    const runtime::Role role = key.get_subject().principal.role;
    const bool is_client = role == runtime::Role::kClient || role == runtime::Role::kAdmin;
    return is_client && key.get_issuer_id() != signing_key.certificate.get_id();
  };
  // A restore rotates a server's key while the cluster is stopped.
  if (std::ranges::none_of(authority.list_certificates(), [&](const runtime::Certificate& key) {
        return is_old_client_key(key) && !authority.has_recorded_revocation(key.get_id());
      })) {
    return;
  }
  for (const runtime::Certificate& key : list_valid_keys(authority)) {
    if (!is_old_client_key(key)) continue;
    throw SetupError(fmt::format(
        "key {} predates the authority and would refuse this server; rotate and revoke it first",
        describe_key(key)));
  }
}

void TrustPolicyClient::add_authority(const runtime::Certificate& authority) const {
  proto::Request request;
  request.mutable_add_trust_policy()->add_authorities(authority.encode_pem());
  const ClusterHealth health = wait_for_servers(call_control_group(std::move(request)).version());
  for (const std::uint32_t server : list_silent_servers(health))
    print_error(fmt::format("warning: server {} did not confirm the change", server));
}

void TrustPolicyClient::revoke_keys(const runtime::KeyAuthority& authority,
                                    const std::vector<runtime::KeyId>& keys) const {
  proto::Request request;
  proto::TrustPolicy& policy = *request.mutable_add_trust_policy();
  for (const runtime::KeyId key : keys) policy.add_revoked_keys(to_underlying(key));
  const ClusterHealth health = wait_for_servers(call_control_group(std::move(request)).version());
  if (!list_silent_servers(health).empty()) {
    wait_for_silent_servers(health);
  } else if (may_include_client_key(authority, keys)) {
    wait_for_removed_servers(health);
  }
  for (const runtime::KeyId key : keys) authority.record_revocation(key);
}

proto::ClusterMap TrustPolicyClient::call_control_group(proto::Request request) const {
  const double timeout_seconds = std::chrono::duration<double>(timeout_).count();
  return cli::call_control_group(config_, std::move(request), timeout_seconds).cluster_map();
}

ClusterHealth TrustPolicyClient::wait_for_servers(std::uint64_t map_version) const {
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
  return health;
}

}  // namespace tetherfs::cli
