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

}  // namespace

ConnectionPool::ConnectionPool(runtime::EventLoop& loop, runtime::Network& network,
                               Identity identity, PoolOptions options)
    : loop_(loop), network_(network), identity_(std::move(identity)), options_(options) {
  constexpr ShardIndex kShardLimit = 1U << 16;
  if (options_.shares_connections)
    shared_shard_ = kShardLimit + loop_.generate_random() % kShardLimit;
}

ConnectionPool::~ConnectionPool() = default;

void ConnectionPool::set_address(ServerId server, const std::string& address) {
  const auto entry = servers_.find(server);
  if (entry != servers_.end() && entry->second.address != address) remove_server(server);
  servers_[server].address = address;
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
  const auto entry = servers_.find(server);
  return entry != servers_.end() ? entry->second.shard_count : std::nullopt;
}

Endpoint ConnectionPool::get_endpoint(ServerId server, GroupId group) const {
  return {server, get_shard(group, get_shard_count(server).value_or(1))};
}

void ConnectionPool::connect(Endpoint endpoint) {
  if (Channel* channel = find_or_create_channel(endpoint)) channel->connect();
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
  Channel* channel = choose_channel(endpoint);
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
  if (server.saturated_shard != endpoint.shard || shard_count == 1 ||
      server.saturation_end_time <= loop_.get_monotonic_time()) {
    return nullptr;
  }
  const ShardIndex shard = (endpoint.shard + 1 + shared_shard_ % (shard_count - 1)) % shard_count;
  Channel* channel = find_or_create_channel({endpoint.server, shard});
  return channel->connect() && channel->is_established() ? channel : nullptr;
}

Channel* ConnectionPool::choose_channel(Endpoint endpoint) {
  Channel* direct = find_or_create_channel(endpoint);
  if (!options_.shares_connections || direct == nullptr) return direct;
  if (Channel* relaying = find_relaying_channel(endpoint)) return relaying;
  if (direct->is_established()) return direct;
  const Server& server = servers_.at(endpoint.server);
  if (server.shard_count && shared_shard_ % *server.shard_count != endpoint.shard) {
    direct->record_relayed_call();
  }
  return find_or_create_channel({endpoint.server, shared_shard_});
}

Channel* ConnectionPool::find_or_create_channel(Endpoint endpoint) {
  auto entry = channels_.find(endpoint);
  if (entry == channels_.end()) {
    if (!servers_.contains(endpoint.server)) return nullptr;
    entry = channels_.emplace(endpoint, std::make_unique<Channel>(*this, endpoint)).first;
  }
  return entry->second.get();
}

}  // namespace tetherfs::rpc
