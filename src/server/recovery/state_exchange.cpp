#include "server/recovery/state_exchange.h"

#include <chrono>
#include <limits>
#include <tuple>
#include <utility>
#include <vector>

#include "protocol/cluster_map.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr runtime::Duration kRequestTimeout = 1s;
constexpr runtime::Duration kPollInterval = 10ms;
constexpr runtime::Duration kRetryDelay = 50ms;
constexpr runtime::Duration kExchangeInterval = 1s;
// A server that shares a group with a restarted one reconnects to it within this time.
constexpr runtime::Duration kMinStartDelay = 200ms;
// A start waits this long for a server that does not answer, or if it knows no other server. The
// control group's leader polls every server within this time.
constexpr runtime::Duration kMaxStartDelay = 1500ms;

constexpr std::uint64_t kUnknownMapVersion = std::numeric_limits<std::uint64_t>::max();

}  // namespace

StateExchange::StateExchange(runtime::EventLoop& loop, rpc::Endpoint endpoint,
                             rpc::ConnectionPool& pool, rpc::Router& router,
                             DiskStateFile& disk_state, replication::ReplicaHost& replicas,
                             const proto::ClusterMap& stored_map,
                             const proto::ClusterMap& backup_map)
    : loop_(loop),
      server_(endpoint.server),
      pool_(pool),
      router_(router),
      disk_state_(disk_state),
      stored_map_(stored_map) {
  pool_.set_connect_handler(
      [this](rpc::Endpoint peer) { tasks_.spawn(exchange_after_connect(peer.server)); });
  replicas.suspend_replicas();
  tasks_.spawn(resume_replicas_when_verified(replicas));
  if (endpoint.shard != 0) return;
  tasks_.spawn(verify_start(backup_map));
  tasks_.spawn(exchange_periodically());
}

Task<proto::Response> StateExchange::handle_request(const proto::ServerState& peer_state) {
  disk_state_.compare_versions(peer_state, stored_map_.history());
  std::ignore = co_await fetch_newer_map(peer_state.server(), peer_state.map_version());
  proto::Response response;
  *response.mutable_server_state() = describe_state(ServerId{peer_state.server().id()});
  co_return response;
}

Task<void> StateExchange::verify_start(const proto::ClusterMap& backup_map) {
  // The constructor's caller may not be the loop's thread.
  co_await runtime::sleep_for(loop_, {});
  const runtime::MonotonicTime deadline = loop_.get_monotonic_time() + kMaxStartDelay;
  const proto::ClusterMap& map = *router_.get_cluster_map();
  std::vector<Task<void>> waits;
  for (const auto& peer : (backup_map.version() > map.version() ? backup_map : map).servers()) {
    if (ServerId{peer.id()} != server_) waits.push_back(exchange_until(peer, deadline));
  }
  const bool is_alone = waits.empty() && disk_state_.get_boot_state().version().boot_count() > 1;
  const runtime::MonotonicTime end_time =
      is_alone ? deadline : loop_.get_monotonic_time() + kMinStartDelay;
  co_await runtime::when_all(loop_, std::move(waits));
  while (loop_.get_monotonic_time() < end_time || fetch_count_ > 0) {
    co_await runtime::sleep_for(loop_, kPollInterval);
  }
  disk_state_.record_start_verified(router_.get_cluster_map()->version());
}

Task<void> StateExchange::exchange_until(proto::ServerInfo peer, runtime::MonotonicTime deadline) {
  while (!co_await exchange_state(peer) && loop_.get_monotonic_time() < deadline) {
    co_await runtime::sleep_for(loop_, kRetryDelay);
  }
}

Task<void> StateExchange::exchange_periodically() {
  for (std::uint32_t index = to_underlying(server_);; ++index) {
    co_await runtime::sleep_for(loop_, kExchangeInterval);
    const auto& servers = router_.get_cluster_map()->servers();
    proto::ServerInfo peer = servers[static_cast<int>(index % servers.size())];
    if (ServerId{peer.id()} != server_) std::ignore = co_await exchange_state(std::move(peer));
  }
}

Task<void> StateExchange::exchange_after_connect(ServerId peer) {
  const proto::ServerInfo* info = protocol::find_server(*router_.get_cluster_map(), peer);
  if (info == nullptr || peer == server_ || called_peers_.contains(peer)) co_return;
  std::ignore = co_await exchange_state(*info);
}

Task<void> StateExchange::resume_replicas_when_verified(replication::ReplicaHost& replicas) {
  do {
    co_await runtime::sleep_for(loop_, kPollInterval);
  } while (!disk_state_.is_start_verified(stored_map_.version()));
  replicas.resume_replicas();
}

Task<bool> StateExchange::exchange_state(proto::ServerInfo peer) {
  const ServerId id{peer.id()};
  add_address(peer);
  proto::Request request;
  *request.mutable_exchange_state() = describe_state(id);
  const auto call = called_peers_.insert(id);
  const Result<proto::Response> response =
      co_await pool_.call({.server = id}, request, loop_.get_monotonic_time() + kRequestTimeout);
  called_peers_.erase(call);
  if (!response) co_return false;
  // A server refuses if it has an earlier release or has removed this one, but supplies its map.
  if (!response->has_server_state()) {
    std::ignore = co_await fetch_newer_map(peer, kUnknownMapVersion);
    co_return false;
  }
  disk_state_.compare_versions(response->server_state(), stored_map_.history());
  co_return co_await fetch_newer_map(peer, response->map_version());
}

// One fetch at a time, because all peers announce the same map to a server that has restarted.
Task<bool> StateExchange::fetch_newer_map(const proto::ServerInfo& peer,
                                          std::uint64_t peer_map_version) {
  const auto is_current = [&] { return router_.get_cluster_map()->version() >= peer_map_version; };
  ++fetch_count_;
  while (is_fetching_ && !is_current()) co_await runtime::sleep_for(loop_, kPollInterval);
  Result<void> status;
  if (!is_current()) {
    is_fetching_ = true;
    add_address(peer);
    status = co_await router_.fetch_cluster_map(ServerId{peer.id()});
    is_fetching_ = false;
  }
  --fetch_count_;
  co_return status.has_value();
}

// The pool forgets the address with the Router's next map, unless that lists `peer`.
void StateExchange::add_address(const proto::ServerInfo& peer) {
  const ServerId id{peer.id()};
  if (protocol::find_server(*router_.get_cluster_map(), id) == nullptr && !peer.address().empty()) {
    pool_.set_address(id, peer.address());
  }
}

proto::ServerState StateExchange::describe_state(ServerId receiver) const {
  proto::ServerState state = disk_state_.describe_versions(receiver);
  const proto::ClusterMap& map = *router_.get_cluster_map();
  if (const proto::ServerInfo* info = protocol::find_server(map, server_)) {
    state.mutable_server()->set_address(info->address());
  }
  state.mutable_server()->set_id(to_underlying(server_));
  state.set_map_version(map.version());
  *state.mutable_history() = stored_map_.history();
  return state;
}

}  // namespace tetherfs::server
