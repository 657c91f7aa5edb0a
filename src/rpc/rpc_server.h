#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/units.h"
#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"
#include "rpc/load_monitor.h"
#include "rpc/notification.h"
#include "rpc/request_recorder.h"
#include "rpc/slow_call_log.h"
#include "runtime/event_loop.h"
#include "runtime/net/network.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"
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

  // For Response.silent_servers.
  [[nodiscard]] virtual std::vector<ServerId> list_silent_servers() const { return {}; }

  // The handler receives no peer batch from a removed server, and only the requests
  // get_cluster_map, get_shard_status, offer_chunks and restore_chunk.
  [[nodiscard]] virtual bool is_server_removed(ServerId /*server*/) const { return false; }

  // While this is false, a client's key may have been revoked. The handler then receives only the
  // requests for which is_permitted_without_trust_lease is true.
  [[nodiscard]] virtual bool is_trust_current(runtime::MonotonicTime /*now*/) const { return true; }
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
  // The same for the bytes of large requests. Above half of either limit of the shard, receipt from
  // a client pauses at an equal share of that half.
  std::size_t max_active_request_bytes_per_shard = 256 * kMebibyte;
  // While more response bytes than this are queued, the same applies as at max_active_requests.
  std::size_t max_queued_bytes = 8 * kMebibyte;
  // Requests that are already active may add to that. Above this, they answer Error::kInterrupted.
  std::size_t max_queued_bytes_while_paused = 64 * kMebibyte;
  // For the queued responses and input buffers of all clients. Above half, receipt from a client
  // pauses at a much shorter queue. Above the limit, the connections that hold the most are closed.
  std::size_t max_buffer_bytes_per_shard = 512 * kMebibyte;
  // Of all clients, divided among the shards of the server. A shard that has its share refuses
  // further ones, and sets Response.has_many_connections.
  std::size_t max_optional_connections = 2048;
  // That limit falls so that all inbound connections stay within this, divided in the same way.
  std::size_t max_connections_with_optional = 5120;
  // Every connection of a client counts towards that limit, though only optional ones are refused.
  bool counts_all_connections = false;
  // After this much time on frames of clients, each has to wait until the loop has polled.
  runtime::Duration client_time_slice = std::chrono::milliseconds(2);
  // A connection that is paused or receives a large frame cannot read pings, so it sends a pong at
  // this interval.
  runtime::Duration paused_pong_interval = std::chrono::milliseconds(25);
  // Under a steady load that latency does not limit, the loop polls at most once in this time.
  runtime::Duration batching_interval = std::chrono::microseconds(500);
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

  // As in NotificationSender, but only on this shard and for its connections.
  void send_notification(ConnectionId connection, std::string payload);

  // Sends `payload` on the connection that has delivered the latest batch of `receiver`, if that
  // has the lower server id. The batches of both directions then carry each other's TCP
  // acknowledgements. Returns false if there is no such connection, and the caller must use its
  // own.
  [[nodiscard]] bool return_peer_batch(Endpoint receiver, std::string_view payload);
  // `receiver` may not get those batches, so return_peer_batch returns false for some seconds.
  void suspend_returned_batches(Endpoint receiver);

  // Returns the peer of each connection from a removed server.
  [[nodiscard]] std::vector<ServerId> list_removed_peers() const;
  // Returns one element per connection of a client that has described itself.
  [[nodiscard]] std::vector<SharedClientDescription> list_clients() const;
  // Thread-safe.
  [[nodiscard]] RequestRecorder& get_recorder() { return recorder_; }
  [[nodiscard]] std::size_t get_connection_count() const { return sessions_.size(); }
  [[nodiscard]] std::size_t get_active_request_count() const { return requests_.get_task_count(); }

 private:
  friend class Session;

  struct ReturnPath {
    std::uint64_t session_id = 0;
    runtime::MonotonicTime suspension_end_time = runtime::MonotonicTime::min();
  };

  void accept_connection(std::unique_ptr<runtime::Connection> connection);
  // Returns true if the slice is used up. Session::end_turn_wait is then called for the next one.
  [[nodiscard]] bool charge_time_slice(std::uint64_t session_id, runtime::Duration duration);
  void start_time_slice();
  [[nodiscard]] bool has_buffer_pressure() const {
    return buffer_bytes_ > options_.max_buffer_bytes_per_shard / 2;
  }
  [[nodiscard]] bool has_many_connections() const;
  // Call when buffer_bytes_ has grown.
  void schedule_buffer_check();
  void enforce_buffer_limit();

  runtime::EventLoop& loop_;
  runtime::Network& network_;
  ServerIdentity identity_;
  InboundHandler& handler_;
  RpcServerOptions options_;
  LoadMonitor load_monitor_{loop_, options_.batching_interval};
  RequestRecorder recorder_;
  SlowCallLog slow_calls_{loop_};
  std::string last_logged_refusal_;
  std::uint64_t last_session_id_ = 0;
  // Sums over the sessions, which maintain them. Buffers drain without notice, so the last may be
  // too high until enforce_buffer_limit runs.
  std::size_t optional_session_count_ = 0;
  std::size_t busy_session_count_ = 0;
  std::size_t active_request_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  runtime::Timer buffer_timer_{loop_};
  bool is_buffer_check_urgent_ = false;

  runtime::Duration slice_time_{};
  std::vector<std::uint64_t> waiting_session_ids_;
  runtime::Timer slice_timer_{loop_};

  absl::btree_map<std::uint64_t, std::shared_ptr<Session>> sessions_;
  absl::btree_map<Endpoint, ReturnPath> return_paths_;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::rpc
