#include "rpc/connections/connection_pool.h"

#include <set>
#include <utility>

#include "base/check.h"
#include "rpc/connections/channel.h"

namespace tetherfs::rpc {
namespace {

constexpr runtime::Duration kSuspicionDuration = std::chrono::seconds(2);
// Input of this age outweighs a report of silence, whose sender may be the one that is cut off.
constexpr runtime::Duration kMaxInputAge = std::chrono::milliseconds(200);

Task<Result<proto::Response>> fail_as_unavailable() { co_return Error::kUnavailable; }

// A shard does not relay these.
bool requires_own_shard(const proto::Request& request) {
  return request.has_get_shard_status() || request.has_exchange_state() || request.has_scrub() ||
         request.has_force_recovery() || request.has_get_activity();
}

}  // namespace

ConnectionPool::ConnectionPool(runtime::EventLoop& loop, runtime::Network& network,
                               Identity identity, PoolOptions options)
    : loop_(loop), network_(network), identity_(std::move(identity)), options_(options) {
  constexpr ShardIndex kShardLimit = 1U << 16;
  if (!options_.shares_connections) return;
  shared_shard_ = identity_.endpoint ? identity_.endpoint->shard
                                     : kShardLimit + loop_.generate_random() % kShardLimit;
}

ConnectionPool::~ConnectionPool() = default;

void ConnectionPool::set_address(ServerId server, const std::string& address) {
  const auto entry = servers_.find(server);
  if (entry != servers_.end() && entry->second.address != address) remove_server(server);
  servers_[server].address = address;
}

void ConnectionPool::set_local_transport(std::uint32_t shard_count, LocalTransport transport) {
  check(identity_.endpoint.has_value(), "only a server has local shards");
  local_shard_count_ = shard_count;
  local_transport_ = std::move(transport);
}

bool ConnectionPool::is_local(ServerId server) const {
  return local_transport_ && identity_.endpoint && identity_.endpoint->server == server;
}

bool ConnectionPool::has_many_connections(ServerId server) const {
  const auto entry = servers_.find(server);
  return entry != servers_.end() &&
         loop_.get_monotonic_time() < entry->second.connection_limit_end_time;
}

bool ConnectionPool::is_replaced(ServerId server) const {
  const auto entry = servers_.find(server);
  return entry != servers_.end() && entry->second.is_replaced;
}

void ConnectionPool::set_servers(const proto::ClusterMap& map) {
  std::set<ServerId> removed_servers;
  for (const auto& [id, server] : servers_) removed_servers.insert(id);
  for (const proto::ServerInfo& server : map.servers()) {
    set_address(ServerId{server.id()}, server.address());
    removed_servers.erase(ServerId{server.id()});
  }
  for (const ServerId server : removed_servers) remove_server(server);
}

void ConnectionPool::remove_server(ServerId server) {
  auto entry = channels_.lower_bound({.server = server});
  while (entry != channels_.end() && entry->first.server == server) {
    entry->second->fail_all_calls();
    entry = channels_.erase(entry);
  }
  servers_.erase(server);
}

std::optional<std::uint32_t> ConnectionPool::get_shard_count(ServerId server) const {
  if (is_local(server)) return local_shard_count_;
  const auto entry = servers_.find(server);
  return entry != servers_.end() ? entry->second.shard_count : std::nullopt;
}

Endpoint ConnectionPool::get_endpoint(ServerId server, GroupId group) const {
  return {server, get_shard(group, get_shard_count(server).value_or(1))};
}

void ConnectionPool::connect(Endpoint endpoint) {
  Channel* channel = find_or_create_channel(endpoint);
  if (channel != nullptr && channel->connect() && identity_.endpoint) channel->set_optional(false);
}

std::optional<Endpoint> ConnectionPool::find_connected_endpoint(ServerId server) const {
  for (auto entry = channels_.lower_bound({.server = server});
       entry != channels_.end() && entry->first.server == server; ++entry) {
    if (!entry->second->is_established()) continue;
    if (servers_.at(server).is_suspected(loop_.get_monotonic_time())) break;
    return entry->first;
  }
  return std::nullopt;
}

void ConnectionPool::record_forwarded_call(Endpoint endpoint) {
  if (Channel* channel = find_or_create_channel(endpoint)) channel->record_relayed_call();
}

Task<Result<proto::Response>> ConnectionPool::call(Endpoint endpoint, proto::Request& request,
                                                   runtime::MonotonicTime deadline) {
  if (is_local(endpoint.server))
    return local_transport_(endpoint.shard % local_shard_count_, request, deadline);
  Channel* channel = identity_.endpoint && requires_own_shard(request)
                         ? find_or_create_channel(endpoint)
                         : choose_channel(endpoint);
  return channel != nullptr ? channel->call(request, deadline) : fail_as_unavailable();
}

bool ConnectionPool::send_peer_batch(Endpoint endpoint, std::string_view payload) {
  check(identity_.endpoint.has_value(), "only a server sends peer batches");
  Channel* channel = find_or_create_channel(endpoint);
  return channel != nullptr && channel->send_peer_batch(payload);
}

void ConnectionPool::watch_connection(Endpoint endpoint) {
  const auto entry = channels_.find(endpoint);
  if (entry != channels_.end()) entry->second->watch_connection();
}

bool ConnectionPool::is_server_silent(ServerId server) const {
  const auto entry = servers_.find(server);
  return entry != servers_.end() && entry->second.is_unresponsive &&
         loop_.get_monotonic_time() < entry->second.silence_time + kSuspicionDuration;
}

std::vector<ServerId> ConnectionPool::list_silent_servers() const {
  std::vector<ServerId> silent_servers;
  for (const auto& [id, server] : servers_) {
    if (server.is_unresponsive && is_server_silent(id)) silent_servers.push_back(id);
  }
  return silent_servers;
}

void ConnectionPool::suspect_server(ServerId server) {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  const auto entry = servers_.find(server);
  if (entry == servers_.end() || now < entry->second.input_time + kMaxInputAge) return;
  entry->second.suspicion_end_time = now + kSuspicionDuration;
}

std::size_t ConnectionPool::get_queued_bytes(Endpoint endpoint) const {
  const auto entry = channels_.find(endpoint);
  return entry != channels_.end() ? entry->second->get_queued_bytes() : 0;
}

void ConnectionPool::set_connect_handler(EndpointHandler handler) {
  connect_handler_ = std::move(handler);
}

void ConnectionPool::set_close_handler(EndpointHandler handler) {
  close_handler_ = std::move(handler);
}

Channel* ConnectionPool::find_relaying_channel(Endpoint endpoint) {
  const Server& server = servers_.at(endpoint.server);
  const std::uint32_t shard_count = server.shard_count.value_or(1);
  if (identity_.endpoint || server.saturated_shard != endpoint.shard || shard_count == 1 ||
      server.saturation_end_time <= loop_.get_monotonic_time()) {
    return nullptr;
  }
  const ShardIndex shard = (endpoint.shard + 1 + shared_shard_ % (shard_count - 1)) % shard_count;
  Channel* channel = find_or_create_channel({endpoint.server, shard});
  return channel->connect_optionally() && channel->is_established() ? channel : nullptr;
}

Channel* ConnectionPool::choose_channel(Endpoint endpoint) {
  if (!options_.shares_connections || !servers_.contains(endpoint.server))
    return find_or_create_channel(endpoint);
  if (Channel* relaying = find_relaying_channel(endpoint)) return relaying;
  const auto direct = channels_.find(endpoint);
  if (direct != channels_.end() && direct->second->is_established()) return direct->second.get();
  const std::optional<std::uint32_t> shard_count = get_shard_count(endpoint.server);
  if (shard_count && shared_shard_ % *shard_count != endpoint.shard &&
      optional_connection_count_ < options_.max_optional_connections) {
    find_or_create_channel(endpoint)->record_relayed_call();
  }
  return choose_shared_channel(endpoint);
}

Channel* ConnectionPool::choose_shared_channel(Endpoint endpoint) {
  const std::optional<std::uint32_t> shard_count = get_shard_count(endpoint.server);
  if (!identity_.endpoint || !shard_count)
    return find_or_create_channel({endpoint.server, shared_shard_});
  const ShardIndex shard = shared_shard_ % *shard_count;
  Channel* channel = find_or_create_channel({endpoint.server, shard});
  if (!channel->is_unresponsive() || shard == endpoint.shard) return channel;
  // One stuck loop must not cut this shard off from the others. The handshake ends that state.
  channel->connect();
  return find_or_create_channel({endpoint.server, (shard + 1) % *shard_count});
}

Channel* ConnectionPool::find_or_create_channel(Endpoint endpoint) {
  auto entry = channels_.find(endpoint);
  if (entry == channels_.end()) {
    if (!servers_.contains(endpoint.server) || is_local(endpoint.server)) return nullptr;
    entry = channels_.emplace(endpoint, std::make_unique<Channel>(*this, endpoint)).first;
  }
  return entry->second.get();
}

}  // namespace tetherfs::rpc
