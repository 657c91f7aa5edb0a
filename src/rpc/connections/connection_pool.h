#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/btree_map.h>
#include <absl/functional/any_invocable.h>

#include "base/transport_limits.h"
#include "base/units.h"
#include "protocol/rpc.pb.h"
#include "rpc/endpoint.h"
#include "runtime/event_loop.h"
#include "runtime/log_throttle.h"
#include "runtime/net/network.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

namespace tetherfs::rpc {

// The largest payload of send_peer_batch. The rest of a frame is the Envelope's tag and length.
inline constexpr std::size_t kMaxPeerBatchBytes = kMaxFrameBytes - 16;

struct PoolOptions {
  // A shard that sends nothing for this long, although it is pinged, is unresponsive: calls to it
  // fail, new ones at once, until it sends a frame. New calls to the server's other shards fail at
  // once too, until any of them sends a frame.
  runtime::Duration silence_timeout = std::chrono::milliseconds(200);
  // A connection that has been silent for this long is closed.
  runtime::Duration close_timeout = std::chrono::seconds(1);
  // An unanswered request is sent again at this interval, in case a frame was lost.
  runtime::Duration retransmit_interval = std::chrono::seconds(2);
  // A call fails once neither its request nor its response has made progress for this long, as at
  // a server that answers pings while its disk is stalled.
  std::optional<runtime::Duration> stall_timeout;
  // The delay before a reconnect doubles from the first to the second value, with jitter.
  runtime::Duration min_reconnect_delay = std::chrono::milliseconds(5);
  runtime::Duration max_reconnect_delay = std::chrono::milliseconds(100);
  // Nothing is sent on a connection that has more than this queued.
  std::size_t max_queued_bytes = 32 * kMebibyte;
  // A connection closes once it has had no call and no input for one to two times this long.
  std::optional<runtime::Duration> idle_timeout;
  // A call may go to another shard of its server, which relays it. The pool then has one connection
  // per server, and an *optional* one to each shard that it calls often. A server's pool shares the
  // connection to the shard with its own index, which its Raft groups need anyway.
  bool shares_connections = false;
  std::size_t max_optional_connections = SIZE_MAX;
  // After a silence, the silence and close timeouts of that connection are longer for some seconds.
  bool backs_off_timeouts = false;
};

inline constexpr runtime::Duration kIdleTimeout = std::chrono::minutes(1);
// For a client's requests to partitions.
inline constexpr PoolOptions kClientPoolOptions{
    .idle_timeout = kIdleTimeout, .shares_connections = true, .backs_off_timeouts = true};
// For a shard's requests to other servers. Their connections are linear in the number of shards.
inline constexpr PoolOptions kServerPoolOptions{.shares_connections = true,
                                                .max_optional_connections = 4};

class Channel;

// The outbound connections of one shard or one client. Connections open on first use and carry no
// traffic while idle. The pool and its unfinished Tasks may be destroyed in either order.
class ConnectionPool {
 public:
  using EndpointHandler = absl::AnyInvocable<void(Endpoint)>;
  using NotificationHandler = absl::AnyInvocable<void(ServerId, std::string_view payload)>;
  // As InboundHandler::handle_peer_batch.
  using PeerBatchHandler = absl::AnyInvocable<bool(Endpoint sender, std::string_view payload)>;
  using LocalTransport = absl::AnyInvocable<Task<Result<proto::Response>>(
      ShardIndex, proto::Request&, runtime::MonotonicTime deadline)>;

  // `loop` and `network` must outlive the pool.
  ConnectionPool(runtime::EventLoop& loop, runtime::Network& network, Identity identity,
                 PoolOptions options = {});
  ConnectionPool(const ConnectionPool&) = delete;
  ConnectionPool& operator=(const ConnectionPool&) = delete;
  ~ConnectionPool();

  // A server without an address is unavailable. A change of address fails the calls to it.
  void set_address(ServerId server, const std::string& address);
  // Sets the address of each server of `map`, and forgets all others. A Router does this.
  void set_servers(const proto::ClusterMap& map);

  // Only for a server's pool. Calls to its own `shard_count` shards then go to `transport`.
  void set_local_transport(std::uint32_t shard_count, LocalTransport transport);

  // Applies to the pool's network, and so also to its other users.
  void add_trust_policy(const runtime::TrustPolicy& policy) { network_.add_trust_policy(policy); }
  // Whether a server has refused the pool's key as revoked, and no handshake has succeeded since.
  [[nodiscard]] bool is_key_revoked() const { return is_key_revoked_; }
  // Whether another server of the cluster has the address of `server`.
  [[nodiscard]] bool is_replaced(ServerId server) const;

  // Returns the count from the server's latest handshake. It may be out of date after a restart, so
  // a receiver must tolerate traffic for a group of another shard.
  [[nodiscard]] std::optional<std::uint32_t> get_shard_count(ServerId server) const;
  // Returns the shard of `server` that hosts `group`, or shard 0 while the shard count is unknown.
  [[nodiscard]] Endpoint get_endpoint(ServerId server, GroupId group) const;

  // Begins to connect, unless a connection exists or the reconnect delay has not passed.
  void connect(Endpoint endpoint);

  // Returns a shard of `server` with an established connection, unless calls to it fail at once.
  [[nodiscard]] std::optional<Endpoint> find_connected_endpoint(ServerId server) const;
  // Returns that shard or a random one, for a request that each shard of `server` accepts.
  [[nodiscard]] Endpoint get_any_endpoint(ServerId server) const {
    return find_connected_endpoint(server).value_or(Endpoint{server, shared_shard_});
  }
  // Whether `server` has recently set Response.has_many_connections.
  [[nodiscard]] bool has_many_connections(ServerId server) const;
  // Counts a call that another server has forwarded to `endpoint`, and connects if they are
  // frequent.
  void record_forwarded_call(Endpoint endpoint);

  // Sets request.call_id and has `endpoint` execute `request` at most once. Response.error is not
  // interpreted. `request` must outlive the Task, and concurrent calls may share it. The errors,
  // which also apply at `deadline`:
  //   kUnavailable      the request was certainly not delivered;
  //   kInterrupted      the request may have been delivered;
  //   kIncompatible     either side refused the handshake, and the cause was logged;
  //   kInvalidArgument  the request does not fit in a frame.
  Task<Result<proto::Response>> call(Endpoint endpoint, proto::Request& request,
                                     runtime::MonotonicTime deadline);

  // Returns the time until which a server may still accept a client's mutation whose call has
  // failed or was cancelled.
  [[nodiscard]] runtime::MonotonicTime get_mutation_expiry_time() const {
    return mutation_expiry_time_;
  }

  // Sends `payload`, of at most kMaxPeerBatchBytes, one way and connects if necessary. Only for a
  // server's pool. Returns false if `payload` was dropped at once, because the reconnect delay has
  // not passed or the queue is full. Otherwise it may still be lost, duplicated or reordered.
  bool send_peer_batch(Endpoint endpoint, std::string_view payload);

  // Connections that open after this call accept the batches of RpcServer::return_peer_batch.
  void set_peer_batch_handler(PeerBatchHandler handler) {
    peer_batch_handler_ = std::move(handler);
  }

  // Pings `endpoint` until a frame arrives from it, and closes the connection if none does. Does
  // nothing without a connection.
  void watch_connection(Endpoint endpoint);

  // Whether a connection of this pool has found `server` silent within the last seconds.
  [[nodiscard]] bool is_server_silent(ServerId server) const;
  [[nodiscard]] std::vector<ServerId> list_silent_servers() const;
  // Another pool has found `server` silent. Unless it has just sent a frame, calls to it fail at
  // once for some seconds, or until it answers the ping that they send instead.
  void suspect_server(ServerId server);

  // Multiplies the silence, close, retransmit and stall timeouts of all connections.
  void set_timeout_factor(int factor) { timeout_factor_ = factor; }
  [[nodiscard]] int get_timeout_factor() const { return timeout_factor_; }

  // Returns the bytes for `endpoint` that the kernel has not accepted yet.
  [[nodiscard]] std::size_t get_queued_bytes(Endpoint endpoint) const;

  // `handler` runs after each handshake, when get_shard_count is current. Neither handler runs from
  // within a call to the pool. They may use the pool but must not destroy it.
  void set_connect_handler(EndpointHandler handler);
  // `handler` runs after a connection, or an attempt to connect, has ended. Frames may be lost.
  void set_close_handler(EndpointHandler handler);
  // Connections that open after this call accept notifications. `payload` is valid until `handler`
  // returns. It may start calls, but must neither destroy the pool nor change its servers.
  void add_notification_handler(NotificationHandler handler) {
    notification_handlers_.push_back(std::move(handler));
  }

 private:
  friend class Channel;

  struct Server {
    std::string address;
    std::optional<std::uint32_t> shard_count;
    // A shard has gone silent, and no shard has sent a frame since.
    bool is_unresponsive = false;
    runtime::MonotonicTime silence_time = runtime::MonotonicTime::min();  // Its latest observation.
    runtime::MonotonicTime suspicion_end_time = runtime::MonotonicTime::min();
    runtime::MonotonicTime input_time = runtime::MonotonicTime::min();
    // The shard that has last set Response.prefers_relay, and when that expires.
    ShardIndex saturated_shard = 0;
    runtime::MonotonicTime saturation_end_time = runtime::MonotonicTime::min();
    // Until then, Response.has_many_connections applies.
    runtime::MonotonicTime connection_limit_end_time = runtime::MonotonicTime::min();
    runtime::LogThrottle capacity_log;
    bool is_replaced = false;  // Another server has answered the last handshake.

    [[nodiscard]] bool is_suspected(runtime::MonotonicTime now) const {
      return is_unresponsive || now < suspicion_end_time;
    }
  };

  void remove_server(ServerId server);
  // Returns null if the server has no address.
  Channel* find_or_create_channel(Endpoint endpoint);
  [[nodiscard]] bool is_local(ServerId server) const;
  Channel* choose_channel(Endpoint endpoint);
  // Returns the channel that carries the calls without a connection to their own shard.
  Channel* choose_shared_channel(Endpoint endpoint);
  // Returns an established channel to another shard if `endpoint` is saturated, and otherwise null.
  Channel* find_relaying_channel(Endpoint endpoint);

  runtime::EventLoop& loop_;
  runtime::Network& network_;
  Identity identity_;
  PoolOptions options_;
  // The shard of the shared connections. That of a client is random and above every index, because
  // each server takes it modulo its shard count.
  ShardIndex shared_shard_ = 0;
  std::size_t optional_connection_count_ = 0;
  std::uint32_t local_shard_count_ = 0;
  LocalTransport local_transport_;
  runtime::MonotonicTime response_time_ = runtime::MonotonicTime::min();  // Of the latest response.
  runtime::MonotonicTime mutation_expiry_time_ = runtime::MonotonicTime::min();
  bool is_key_revoked_ = false;
  int timeout_factor_ = 1;
  EndpointHandler connect_handler_;
  EndpointHandler close_handler_;
  PeerBatchHandler peer_batch_handler_;
  std::vector<NotificationHandler> notification_handlers_;  // Each gets every payload.
  std::map<ServerId, Server> servers_;                      // Channels refer to the elements.
  absl::btree_map<Endpoint, std::unique_ptr<Channel>> channels_;
};

}  // namespace tetherfs::rpc
