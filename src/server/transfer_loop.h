#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "rpc/routing/cluster_chunk_client.h"
#include "rpc/rpc_server.h"
#include "rpc/shard_relay.h"
#include "runtime/threads/remote_tasks.h"
#include "server/options.h"
#include "server/server.h"

namespace tetherfs::server {

// The second event loop of a shard. It owns the connections that carry chunks, so their encryption
// and copies do not delay metadata requests. The shard executes the requests, whose bytes it only
// moves. Call the public methods on the shard's loop.
class TransferLoop final : private rpc::InboundHandler {
 public:
  // `shard` has a transfer loop.
  TransferLoop(const ShardRuntime& shard, const rpc::ServerIdentity& identity,
               rpc::ShardRelay::RelayFinder find_relay, const TrustLease& trust_lease,
               rpc::SharedClusterMap cluster_map, const ServerOptions& options);

  // As ClusterChunkClient::call_replica. The caller may only read the body of `request` from now
  // on.
  Task<Result<proto::Response>> call_replica(ServerId server,
                                             std::shared_ptr<proto::Request> request);
  void set_cluster_map(rpc::SharedClusterMap cluster_map);
  // Thread-safe.
  [[nodiscard]] rpc::RequestRecorder& get_recorder() { return rpc_server_.get_recorder(); }

 private:
  Task<proto::Response> handle_request(proto::Request& request) override;
  [[nodiscard]] bool handle_peer_batch(rpc::Endpoint /*sender*/,
                                       std::string_view /*payload*/) override {
    return false;
  }
  [[nodiscard]] bool is_server_removed(ServerId server) const override;
  [[nodiscard]] bool is_trust_current(runtime::MonotonicTime now) const override {
    return trust_lease_.is_valid(now);
  }
  [[nodiscard]] std::uint64_t get_map_version() const override { return cluster_map_->version(); }

  runtime::EventLoop& loop_;
  const TrustLease& trust_lease_;
  std::uint32_t shard_count_;
  rpc::Identity identity_;
  rpc::SharedClusterMap cluster_map_;  // The stored one. That of `router_` may be newer.
  rpc::ConnectionPool pool_;
  rpc::Router router_;
  rpc::ClusterChunkClient chunk_client_;
  runtime::RemoteTasks calls_;
  rpc::ShardRelay relay_;
  rpc::RpcServer rpc_server_;
};

}  // namespace tetherfs::server
