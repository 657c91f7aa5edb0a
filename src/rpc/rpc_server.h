#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>

#include "base/limits.h"
#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"
#include "tetherfs/task.h"

namespace tetherfs::rpc {

// Receives what arrives at one shard. All input is untrusted.
class InboundHandler {
 public:
  virtual ~InboundHandler() = default;

  // `request` outlives the Task, which runs to completion even if its connection closes. The
  // handler may take data out of its body. The RpcServer sets Response.call_id.
  virtual Task<proto::Response> handle_request(proto::Request& request) = 0;

  // `payload` is valid until the return. Returns false if it is malformed, which closes the
  // connection.
  [[nodiscard]] virtual bool handle_peer_batch(Endpoint sender, std::string_view payload) = 0;

  // For Response.map_version.
  [[nodiscard]] virtual std::uint64_t get_map_version() const { return 0; }
};

// The limits apply to each connection unless their names say otherwise.
struct RpcServerOptions {
  runtime::Duration handshake_timeout = std::chrono::seconds(5);
  // At either limit, receipt from a client pauses. A server gets Error::kOverloaded instead, so
  // that its replication traffic never waits behind requests. Transaction messages are exempt.
  std::size_t max_active_requests = 4096;
  std::size_t max_active_request_bytes = 32 * kMebibyte;
  // Above this, requests get Error::kOverloaded. It also bounds requests of closed connections.
  // Transaction messages are admitted up to twice this number.
  std::size_t max_active_requests_per_shard = 65536;
  // Receipt pauses while more response bytes than this are queued.
  std::size_t max_queued_bytes = 8 * kMebibyte;
  // Requests that are already active may add to that. Above this, they answer Error::kInterrupted.
  std::size_t max_queued_bytes_while_paused = 64 * kMebibyte;
  // A connection that is paused or receives a large frame cannot read pings, so it sends a pong at
  // this interval.
  runtime::Duration paused_pong_interval = std::chrono::milliseconds(25);
};

class Session;

// The inbound connections of one shard. A malformed or oversized message closes its connection and
// nothing else. Destruction closes all connections and cancels the unfinished handle_request Tasks,
// so destroy the RpcServer before the objects that those use.
class RpcServer {
 public:
  // Becomes the accept handler of `network`. The references must outlive the RpcServer.
  RpcServer(runtime::EventLoop& loop, runtime::Network& network, ServerIdentity identity,
            InboundHandler& handler, RpcServerOptions options = {});
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;
  ~RpcServer();

  [[nodiscard]] std::size_t get_connection_count() const { return sessions_.size(); }
  [[nodiscard]] std::size_t get_active_request_count() const { return requests_.get_task_count(); }

 private:
  friend class Session;

  void accept_connection(std::unique_ptr<runtime::Connection> connection);

  runtime::EventLoop& loop_;
  runtime::Network& network_;
  ServerIdentity identity_;
  InboundHandler& handler_;
  RpcServerOptions options_;
  std::string last_logged_refusal_;
  std::uint64_t last_session_id_ = 0;
  absl::btree_map<std::uint64_t, std::shared_ptr<Session>> sessions_;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::rpc
