#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "protocol/activity.pb.h"

namespace tetherfs::rpc {

// One shard of one server.
struct Endpoint {
  ServerId server{};
  ShardIndex shard = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// What the opener of a connection states in its handshake.
struct Identity {
  std::uint64_t file_system_id = 0;  // A server with another id refuses the connection.
  std::optional<Endpoint> endpoint;  // Empty for a client.
  std::optional<proto::ClientDescription> client{};
};

// What an accepting shard compares a handshake with, and answers.
struct ServerIdentity {
  std::uint64_t file_system_id = 0;
  Endpoint endpoint;
  std::uint32_t shard_count = 1;
};

}  // namespace tetherfs::rpc
