#include "rpc/rpc_server.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "rpc/session.h"

namespace tetherfs::rpc {
namespace {

constexpr std::size_t kMinOptionalConnectionsPerShard = 32;
// Each change of the connection may reorder batches, so changes must be rare.
constexpr runtime::Duration kReturnPathSuspension = std::chrono::seconds(3);

}  // namespace

RpcServer::RpcServer(runtime::EventLoop& loop, runtime::Network& network, ServerIdentity identity,
                     InboundHandler& handler, RpcServerOptions options)
    : loop_(loop), network_(network), identity_(identity), handler_(handler), options_(options) {
  network_.set_accept_handler([this](std::unique_ptr<runtime::Connection> connection) {
    accept_connection(std::move(connection));
  });
}

RpcServer::~RpcServer() { network_.set_accept_handler(nullptr); }

void RpcServer::accept_connection(std::unique_ptr<runtime::Connection> connection) {
  const std::uint64_t id =
      to_underlying(make_connection_id(identity_.endpoint.shard, ++last_session_id_));
  sessions_.emplace(id, std::make_shared<Session>(*this, id, std::move(connection)));
}

void RpcServer::send_notification(ConnectionId connection, std::string payload) {
  const auto session = sessions_.find(to_underlying(connection));
  if (session != sessions_.end()) session->second->send_notification(std::move(payload));
}

bool RpcServer::return_peer_batch(Endpoint receiver, std::string_view payload) {
  const auto path = return_paths_.find(receiver);
  if (path == return_paths_.end() || loop_.get_monotonic_time() < path->second.suspension_end_time)
    return false;
  const auto session = sessions_.find(path->second.session_id);
  if (session != sessions_.end()) session->second->send_peer_batch(payload);
  return session != sessions_.end();
}

void RpcServer::suspend_returned_batches(Endpoint receiver) {
  const auto path = return_paths_.find(receiver);
  if (path != return_paths_.end())
    path->second.suspension_end_time = loop_.get_monotonic_time() + kReturnPathSuspension;
}

std::vector<ServerId> RpcServer::list_removed_peers() const {
  std::vector<ServerId> peers;
  for (const auto& [id, session] : sessions_) {
    if (const std::optional<ServerId> peer = session->find_removed_peer()) peers.push_back(*peer);
  }
  return peers;
}

std::vector<SharedClientDescription> RpcServer::list_clients() const {
  std::vector<SharedClientDescription> clients;
  for (const auto& [id, session] : sessions_) {
    if (session->get_client()) clients.push_back(session->get_client());
  }
  return clients;
}

bool RpcServer::has_many_connections() const {
  if (optional_session_count_ < kMinOptionalConnectionsPerShard) return false;
  return optional_session_count_ >= options_.max_optional_connections / identity_.shard_count ||
         sessions_.size() >= options_.max_connections_with_optional / identity_.shard_count;
}

bool RpcServer::charge_time_slice(std::uint64_t session_id, runtime::Duration duration) {
  slice_time_ += duration;
  if (slice_time_ < options_.client_time_slice) return false;
  waiting_session_ids_.push_back(session_id);
  if (!slice_timer_.is_pending()) slice_timer_.start_after({}, [this] { start_time_slice(); });
  return true;
}

// Each session gets at least one frame per slice. The one that used up the last slice goes last.
void RpcServer::start_time_slice() {
  slice_time_ = {};
  std::ranges::rotate(waiting_session_ids_, waiting_session_ids_.begin() + 1);
  for (const std::uint64_t id : std::exchange(waiting_session_ids_, {})) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      session->second->end_turn_wait();
    }
  }
}

void RpcServer::schedule_buffer_check() {
  if (!has_buffer_pressure() || is_buffer_check_urgent_) return;
  is_buffer_check_urgent_ = buffer_bytes_ > options_.max_buffer_bytes_per_shard;
  if (buffer_timer_.is_pending() && !is_buffer_check_urgent_) return;
  buffer_timer_.start_after(
      is_buffer_check_urgent_ ? runtime::Duration() : options_.paused_pong_interval,
      [this] { enforce_buffer_limit(); });
}

void RpcServer::enforce_buffer_limit() {
  std::vector<std::pair<std::size_t, std::uint64_t>> sizes;
  sizes.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_) sizes.emplace_back(session->measure_buffers(), id);
  if (buffer_bytes_ > options_.max_buffer_bytes_per_shard) {
    spdlog::warn("clients hold {} MiB of buffers; closing the connections that hold the most",
                 buffer_bytes_ / kMebibyte);
    std::ranges::sort(sizes, std::greater());
    for (const auto& [size, id] : sizes) {
      if (buffer_bytes_ <= options_.max_buffer_bytes_per_shard / 4 * 3) break;
      sessions_.at(id)->close();
    }
  }
  is_buffer_check_urgent_ = false;
  schedule_buffer_check();
}

}  // namespace tetherfs::rpc
