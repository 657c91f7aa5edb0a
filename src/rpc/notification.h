#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace tetherfs::rpc {

// Names a client's connection to a server. The server does not reuse it while it runs. 0 is none.
enum class ConnectionId : std::uint64_t {};

inline constexpr unsigned kConnectionShardBits = 16;

// `serial` counts the connections of `shard`, from 1.
[[nodiscard]] constexpr ConnectionId make_connection_id(ShardIndex shard, std::uint64_t serial) {
  return ConnectionId{serial << kConnectionShardBits | shard};
}

[[nodiscard]] constexpr ShardIndex get_connection_shard(ConnectionId connection) {
  return to_underlying(connection) % (1U << kConnectionShardBits);
}

inline constexpr std::uint64_t kRelayConnectionSerial = UINT64_MAX >> kConnectionShardBits;

// Addresses a server's own relay of `partition`. No connection has this id.
[[nodiscard]] constexpr ConnectionId make_relay_connection_id(GroupId partition) {
  return make_connection_id(to_underlying(partition), kRelayConnectionSerial);
}

[[nodiscard]] constexpr bool is_relay_connection(ConnectionId connection) {
  return to_underlying(connection) >> kConnectionShardBits == kRelayConnectionSerial;
}

// The connection on which some server has received a client's request.
struct ClientAddress {
  ServerId server{};  // 0 for this server.
  ConnectionId connection{};
};

// Sends one-way messages from a shard to clients.
class NotificationSender {
 public:
  virtual ~NotificationSender() = default;

  // `payload` may be lost, duplicated or reordered, also with responses. It may reach another
  // client if client.server has restarted.
  virtual void send_notification(ClientAddress client, std::string payload) = 0;
};

}  // namespace tetherfs::rpc
