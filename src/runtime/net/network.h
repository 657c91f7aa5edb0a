#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "runtime/net/borrowed_bytes.h"
#include "runtime/tls/key_identity.h"

namespace tetherfs::runtime {

// Callbacks run on the connection's event loop, never from within a call to the connection. They
// may destroy the connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // `frame` is valid until the callback returns.
  virtual void on_frame(std::string_view frame) = 0;
  // Part of a frame has arrived. On a slow link this is the only sign of life for a long time.
  virtual void on_partial_frame() {}
  // The last callback: the connection failed, the peer closed it, or a frame was oversized.
  virtual void on_close() = 0;
};

using FrameWriter = absl::FunctionRef<void(std::span<char>)>;

// Carries frames of at most kMaxFrameBytes. Users must stay correct if frames are lost, duplicated
// or reordered; the simulator does all three. Destruction closes the connection and ends callbacks.
class Connection {
 public:
  virtual ~Connection() = default;

  // Begins delivery. Call once. `handler` must outlive the connection.
  virtual void start(ConnectionHandler& handler) = 0;
  // Copies and queues `frame`. Frames queued in one loop iteration share a system call.
  void send(std::string_view frame) {
    send_in_place(frame.size(),
                  [&](std::span<char> space) { frame.copy(space.data(), space.size()); });
  }
  // Like send, for a frame of `size` bytes that `write_frame` produces at once, without a copy.
  virtual void send_in_place(std::size_t size, FrameWriter write_frame) = 0;
  // Like send, for the concatenation of the arguments. It may keep `body` instead of copying it.
  virtual void send_parts(std::string_view prefix, const std::shared_ptr<BorrowedBytes>& body,
                          std::string_view suffix) {
    send(std::string(prefix).append(body->get_view()).append(suffix));
  }
  // Returns the size of the frames that the kernel has not accepted yet.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;
  // Returns the memory that holds frames which have arrived in part or are not delivered yet.
  [[nodiscard]] virtual std::size_t get_input_buffer_bytes() const { return 0; }
  // While paused, no frame is delivered and the peer eventually blocks.
  virtual void set_receive_paused(bool is_paused) = 0;
  // A busy loop postpones such a connection in favor of its timers and its other connections.
  virtual void set_low_priority(bool /*has_low_priority*/) {}

  // Returns what the peer has proved to be. Valid from the accept handler or the first on_frame on.
  // No frame is sent to or received from a peer that has not authenticated.
  [[nodiscard]] virtual Principal get_peer() const = 0;
  // After on_close: why either side refused the other's key, or "" if that was not the cause.
  // In the accept handler: why the server has no capacity for this connection, or "" if it has.
  [[nodiscard]] virtual std::string get_refusal() const = 0;
  // After on_close: whether the peer refused this side's key as revoked.
  [[nodiscard]] virtual bool is_own_key_revoked() const { return false; }
};

using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

// A connection for a shard number from this one on carries bulk data. A server that has transfer
// loops hands it to that of the shard.
inline constexpr ShardIndex kFirstTransferShard = 1U << 20;

// Returns the lowest such number that is congruent to `shard`.
[[nodiscard]] constexpr ShardIndex get_transfer_shard(ShardIndex shard, ShardIndex shard_count) {
  return kFirstTransferShard +
         (shard + shard_count - kFirstTransferShard % shard_count) % shard_count;
}

// The network as seen from one event loop.
class Network {
 public:
  virtual ~Network() = default;

  // Returns at once; frames queue until the connection is established. The server at `address`
  // ("host:port") hands the connection to its event loop number `shard` modulo its loop count.
  [[nodiscard]] virtual std::unique_ptr<Connection> connect(const std::string& address,
                                                            ShardIndex shard) = 0;

  // Sets the receiver of the inbound connections that are addressed to this event loop.
  virtual void set_accept_handler(AcceptHandler handler) = 0;

  // Adds `policy` to the earlier ones, and closes the connections of revoked peers.
  virtual void add_trust_policy(const TrustPolicy& policy) = 0;

  // Returns what this side of each connection authenticates as.
  [[nodiscard]] virtual Principal get_principal() const = 0;
};

}  // namespace tetherfs::runtime
