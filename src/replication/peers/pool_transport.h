#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "replication/peers/peer_transport.h"
#include "rpc/connections/connection_pool.h"
#include "rpc/rpc_server.h"

namespace tetherfs::replication {

// The owner of the pool passes its close notifications to ReplicaHost::on_connection_closed, and
// its peer batches to ReplicaHost::deliver_batch.
class PoolTransport final : public PeerTransport {
 public:
  // `server` may be constructed later, but before the loop runs.
  PoolTransport(rpc::ConnectionPool& pool, rpc::RpcServer& server) : pool_(pool), server_(server) {}

  [[nodiscard]] std::optional<std::uint32_t> get_shard_count(ServerId server) override {
    const std::optional<std::uint32_t> shard_count = pool_.get_shard_count(server);
    if (!shard_count) pool_.connect({.server = server});
    return shard_count;
  }

  void send_batch(rpc::Endpoint receiver, std::string_view batch) override {
    if (server_.return_peer_batch(receiver, batch)) {
      pool_.connect(receiver);  // The end of this connection reveals a killed leader.
    } else {
      pool_.send_peer_batch(receiver, batch);
    }
  }

  void watch_connection(rpc::Endpoint receiver) override {
    server_.suspend_returned_batches(receiver);
    pool_.watch_connection(receiver);
  }

 private:
  rpc::ConnectionPool& pool_;
  rpc::RpcServer& server_;
};

}  // namespace tetherfs::replication
