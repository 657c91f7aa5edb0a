#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "replication/peers/peer_transport.h"
#include "rpc/connections/connection_pool.h"

namespace tetherfs::replication {

// The owner of the pool passes its close notifications to ReplicaHost::on_connection_closed.
class PoolTransport final : public PeerTransport {
 public:
  explicit PoolTransport(rpc::ConnectionPool& pool) : pool_(pool) {}

  [[nodiscard]] std::optional<std::uint32_t> get_shard_count(ServerId server) override {
    const std::optional<std::uint32_t> shard_count = pool_.get_shard_count(server);
    if (!shard_count) pool_.connect({.server = server});
    return shard_count;
  }

  void send_batch(rpc::Endpoint receiver, std::string_view batch) override {
    pool_.send_peer_batch(receiver, batch);
  }

  void watch_connection(rpc::Endpoint receiver) override { pool_.watch_connection(receiver); }

 private:
  rpc::ConnectionPool& pool_;
};

}  // namespace tetherfs::replication
