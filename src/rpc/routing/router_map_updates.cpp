// The parts of Router that keep its cluster map current.
#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "base/logger.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/map_consistency.h"
#include "protocol/map_update.h"
#include "rpc/routing/route.h"
#include "rpc/routing/router.h"
#include "runtime/timer.h"

namespace tetherfs::rpc {
namespace {

using runtime::MonotonicTime;

constexpr runtime::Duration kFetchTimeout = std::chrono::seconds(1);
// A refresh starts at a random time within this, so that all clients do not ask at once.
constexpr runtime::Duration kRefreshJitter = std::chrono::milliseconds(50);
constexpr runtime::Duration kMinRefreshInterval = std::chrono::milliseconds(200);

runtime::TrustPolicy decode_trust_policy(const proto::TrustPolicy& message) {
  runtime::TrustPolicy policy{
      .authorities = {message.authorities().begin(), message.authorities().end()}};
  for (const std::uint64_t id : message.revoked_keys()) {
    policy.revoked_keys.push_back(runtime::KeyId{id});
  }
  return policy;
}

}  // namespace

SharedClusterMap make_seed_map(std::span<const SeedServer> seeds) {
  auto cluster_map = std::make_shared<proto::ClusterMap>();
  for (const SeedServer& seed : seeds) {
    proto::ServerInfo& server = *cluster_map->add_servers();
    server.set_id(to_underlying(seed.id));
    server.set_address(seed.address);
  }
  return cluster_map;
}

void Router::set_cluster_map(SharedClusterMap cluster_map) {
  cluster_map_ = std::move(cluster_map);
  has_seen_sibling_history_ = has_logged_older_history_ = false;
  map_checksum_ = protocol::compute_map_checksum(*cluster_map_);
  // Spreads the clients that started from the same seed server.
  any_server_index_ = static_cast<std::uint32_t>(loop_.generate_random());
  pool_.set_servers(*cluster_map_);
  pool_.add_trust_policy(decode_trust_policy(cluster_map_->trust_policy()));
  absl::erase_if(leaders_, [&](const auto& leader) {
    return !protocol::is_likely_leader(*cluster_map_, leader.first, leader.second);
  });
}

proto::Request Router::make_map_request() const {
  proto::Request request;
  request.mutable_get_cluster_map()->set_known_version(cluster_map_->version());
  request.mutable_get_cluster_map()->set_known_checksum(map_checksum_);
  return request;
}

Result<void> Router::adopt_cluster_map(proto::Response& response) {
  if (response.has_map_update()) {
    // Another request has changed the map meanwhile. The next response reveals a newer one.
    if (response.map_update().base_checksum() != map_checksum_) return {};
    proto::ClusterMap updated_map = *cluster_map_;
    if (!protocol::apply_map_update(response.map_update(), updated_map))
      return Error::kIncompatible;
    *response.mutable_cluster_map() = std::move(updated_map);
  }
  const proto::ClusterMap& map = response.cluster_map();
  const bool has_groups = !cluster_map_->partitions().empty();
  if (has_groups && !response.has_cluster_map()) return {};
  if (has_groups && (!admit_history(map) || map.version() <= cluster_map_->version())) return {};
  if (!(options_.is_map_valid ? options_.is_map_valid(map) : protocol::is_map_consistent(map))) {
    get_logger().error("a server returned an inconsistent cluster map, version {}", map.version());
    return Error::kIncompatible;
  }
  // A server of this release withholds a first map until the version has risen.
  if (!has_groups && protocol::is_feature_version_pending(map)) {
    get_logger().error(
        "the cluster has feature version {}, and this client needs {}; upgrade the servers first",
        map.feature_version(), protocol::kMinFeatureVersion);
    return Error::kIncompatible;
  }
  set_cluster_map(
      std::make_shared<const proto::ClusterMap>(std::move(*response.mutable_cluster_map())));
  if (map_handler_) map_handler_(cluster_map_);
  if (options_.load_seeds && !has_groups) map_poll_.spawn(poll_cluster_map());
  return {};
}

// Returns false if the version of `map` says nothing about its age relative to the current map.
bool Router::admit_history(const proto::ClusterMap& map) {
  const proto::History& history = cluster_map_->history();
  const protocol::HistoryId own_id = protocol::get_history_id(history);
  const protocol::HistoryId other_id = protocol::get_history_id(map.history());
  if (!protocol::are_siblings(history, map.history()) ||
      protocol::has_discarded(map.history(), own_id)) {
    return true;
  }
  if (!protocol::has_discarded(history, other_id) &&
      !std::exchange(has_seen_sibling_history_, true)) {
    get_logger().error(
        "a server follows history {}, a sibling of history {} of this process; remount if the "
        "cluster was restored",
        protocol::format_history_id(map.parameters(), other_id),
        protocol::format_history_id(map.parameters(), own_id));
  }
  return false;
}

// The server may lack the newest map only briefly, or may have discarded this Router's history.
void Router::record_history_refusal(Route& route, ServerId server, proto::Response& response) {
  response.set_error(to_underlying(Error::kUnavailable));
  ++route.round.history_refusal_count;
  if (response.map_version() < cluster_map_->version()) ++route.round.older_history_count;
  other_history_server_ = server;
  if (map_refresh_.get_task_count() == 0) map_refresh_.spawn(refresh_while_requested());
}

// Call at the end of a round.
bool Router::is_history_refused(const Route& route) {
  if (route.round.history_refusal_count == 0 || !route.escalation_time ||
      loop_.get_monotonic_time() < *route.escalation_time) {
    return false;
  }
  if (has_seen_sibling_history_) return true;
  if (route.round.older_history_count < route.round.tried.size()) return false;
  if (!std::exchange(has_logged_older_history_, true)) {
    get_logger().error(
        "the servers lack the forced recovery that started history {} of this process; remount if "
        "the cluster was rolled back",
        protocol::format_history_id(cluster_map_->parameters(),
                                    protocol::get_history_id(cluster_map_->history())));
  }
  return true;
}

Task<Result<void>> Router::refresh_cluster_map(MonotonicTime deadline) {
  for (int attempt_count = 1;; ++attempt_count, ++any_server_index_) {
    Result<proto::Response> response = co_await call_any_server(make_map_request(), deadline);
    if (!response) co_return response.error();
    const Result<void> status = adopt_cluster_map(*response);
    if (status || attempt_count >= cluster_map_->servers_size()) co_return status;
  }
}

Task<Result<void>> Router::fetch_cluster_map(ServerId server, runtime::Duration wait_time) {
  proto::Request request = make_map_request();
  request.mutable_get_cluster_map()->set_wait_milliseconds(wait_time /
                                                           std::chrono::milliseconds(1));
  co_return co_await fetch_cluster_map(server, std::move(request));
}

Task<Result<void>> Router::fetch_cluster_map(ServerId server, proto::Request request) {
  const std::chrono::milliseconds wait_time(request.get_cluster_map().wait_milliseconds());
  Result<proto::Response> response = co_await pool_.call(
      {.server = server}, request, loop_.get_monotonic_time() + wait_time + kFetchTimeout);
  if (!response || response->error() != 0) co_return Error::kUnavailable;
  co_return adopt_cluster_map(*response);
}

Task<Result<void>> Router::fetch_current_map(MonotonicTime deadline) {
  proto::Request request = make_map_request();
  request.set_group(to_underlying(kControlGroup));
  request.mutable_get_cluster_map()->set_from_control_group(true);
  Result<proto::Response> response = co_await call(std::move(request), deadline);
  if (!response) co_return response.error();
  co_return adopt_cluster_map(*response);
}

Task<Result<void>> Router::confirm_group(GroupId group, MonotonicTime deadline) {
  if (!is_partition(group) && !is_chunk_group(group) && group != kControlGroup) {
    co_return Error::kStale;
  }
  while (protocol::find_group(*cluster_map_, group) == nullptr) {
    const MonotonicTime now = loop_.get_monotonic_time();
    if (now >= deadline) co_return Error::kUnavailable;
    if (co_await fetch_current_map(std::min(deadline, now + kMinRefreshInterval))) {
      if (protocol::find_group(*cluster_map_, group) == nullptr) co_return Error::kStale;
    } else {
      // Any server can prove that the group exists, also while the control group is down.
      request_map_refresh();
      co_await runtime::sleep_for(loop_, options_.max_backoff);
    }
  }
  co_return {};
}

void Router::observe_map_version(ServerId server, std::uint64_t version) {
  if (version <= cluster_map_->version()) return;
  newer_map_ = {server, version};
  if (map_refresh_.get_task_count() == 0) map_refresh_.spawn(refresh_while_requested());
}

void Router::request_map_refresh() {
  is_map_refresh_requested_ = true;
  if (map_refresh_.get_task_count() == 0) map_refresh_.spawn(refresh_while_requested());
}

Task<void> Router::refresh_while_requested() {
  while (newer_map_ || other_history_server_ || is_map_refresh_requested_) {
    co_await runtime::sleep_for(
        loop_, runtime::Duration(loop_.generate_random() % kRefreshJitter.count()));
    const std::optional<MapSource> source = std::exchange(newer_map_, std::nullopt);
    if (source && source->version > cluster_map_->version()) {
      std::ignore = co_await fetch_cluster_map(source->server);
    }
    if (const std::optional<ServerId> server = std::exchange(other_history_server_, std::nullopt)) {
      proto::Request request;
      request.mutable_get_cluster_map();
      std::ignore = co_await fetch_cluster_map(*server, std::move(request));
    }
    if (std::exchange(is_map_refresh_requested_, false)) {
      ++any_server_index_;  // The previous server may have an old map.
      if (!co_await refresh_cluster_map(loop_.get_monotonic_time() + kFetchTimeout)) {
        co_await refresh_from_seeds();
      }
    }
    co_await runtime::sleep_for(loop_, kMinRefreshInterval);
  }
}

Task<void> Router::refresh_from_seeds() {
  if (!options_.load_seeds || options_.pinned_server) co_return;
  for (const SeedServer& seed : options_.load_seeds()) {
    const proto::ServerInfo* known = protocol::find_server(*cluster_map_, seed.id);
    if (known != nullptr && known->address() == seed.address) continue;
    pool_.set_address(seed.id, seed.address);
    const Result<void> status = co_await fetch_cluster_map(seed.id);
    pool_.set_servers(*cluster_map_);
    if (status) co_return;
  }
}

// An idle client would otherwise know only servers that have since been replaced.
Task<void> Router::poll_cluster_map() {
  while (true) {
    co_await runtime::sleep_for(loop_, options_.map_poll_interval);
    request_map_refresh();
  }
}

}  // namespace tetherfs::rpc
