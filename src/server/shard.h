#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "chunk/chunk_group.h"
#include "metadata/service.h"
#include "protocol/rpc.pb.h"
#include "replication/pool_transport.h"
#include "replication/replica_host.h"
#include "rpc/cluster_chunk_client.h"
#include "rpc/connection_pool.h"
#include "rpc/router.h"
#include "rpc/rpc_server.h"
#include "runtime/task_scope.h"
#include "server/dispatcher.h"
#include "server/options.h"
#include "server/server.h"
#include "server/space_tracker.h"
#include "storage/shard_store.h"

namespace tetherfs::server {

// Everything that runs on one event loop of a server: its connections, its replicas and their
// services.
class Shard final : public rpc::InboundHandler {
 public:
  // Opens the replicas that `cluster_map` places on this shard. The references, except `identity`
  // and `options`, must outlive the shard.
  Shard(const ServerRuntime& runtime, const rpc::ServerIdentity& identity,
        storage::WriteAheadLog& log, storage::StoreWriter& store_writer, runtime::Disk& chunk_disk,
        rpc::SharedClusterMap cluster_map, const ServerOptions& options);

  Task<proto::Response> handle_request(proto::Request& request) override;
  [[nodiscard]] bool handle_peer_batch(rpc::Endpoint sender, std::string_view payload) override;

  // Asks the control group. Returns null if it has no newer map or does not answer.
  Task<rpc::SharedClusterMap> fetch_newer_cluster_map();
  // The map must place the same replicas on this shard as the current one.
  void set_cluster_map(rpc::SharedClusterMap cluster_map);

  [[nodiscard]] proto::ShardStatus get_status() const;
  [[nodiscard]] storage::GroupStore& get_store(GroupId group);

 private:
  void open_replicas();
  [[nodiscard]] std::unique_ptr<replication::StateMachine> create_state_machine(
      replication::Replica& replica);
  Task<proto::Response> answer_locally(const proto::Request& request);

  const ServerRuntime& runtime_;
  runtime::EventLoop& loop_;
  rpc::ServerIdentity identity_;
  proto::ClusterMap cluster_map_;
  std::uint64_t request_count_ = 0;

  rpc::ConnectionPool pool_;
  rpc::Router router_;
  rpc::ClusterChunkClient chunk_client_;
  Dispatcher dispatcher_;
  SpaceTracker space_tracker_;
  std::unique_ptr<metadata::Service> metadata_;
  std::map<GroupId, const metadata::Partition*> partitions_;  // Owned by their replicas.
  chunk::ShardContext chunk_context_;
  std::map<GroupId, chunk::ChunkGroup*> chunk_groups_;  // Owned by their replicas.
  storage::ShardStore store_;
  replication::PoolTransport transport_{pool_};
  replication::ReplicaHost replicas_;
  runtime::TaskScope local_requests_;  // Requests of `router_` that this shard answers itself.
  rpc::RpcServer rpc_server_;
};

}  // namespace tetherfs::server
