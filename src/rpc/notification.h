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

// Sends one-way messages from a server to its clients.
class NotificationSender {
 public:
  virtual ~NotificationSender() = default;

  // `connection` is a Request.connection_id that any shard of this server has received. `payload`
  // may be lost, duplicated or reordered, also with responses. Thread-safe.
  virtual void send_notification(ConnectionId connection, std::string payload) = 0;
};

}  // namespace tetherfs::rpc
