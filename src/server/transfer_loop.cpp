#include "server/transfer_loop.h"

#include <utility>

#include "protocol/cluster_map.h"

namespace tetherfs::server {
namespace {

// A client may have a connection to each transfer loop of each server.
rpc::RpcServerOptions limit_idle_connections(rpc::RpcServerOptions options) {
  options.counts_all_connections = true;
  options.max_optional_connections /= 4;
  return options;
}

}  // namespace

TransferLoop::TransferLoop(const ShardRuntime& shard, const rpc::ServerIdentity& identity,
                           rpc::ShardRelay::RelayFinder find_relay, const TrustLease& trust_lease,
                           rpc::SharedClusterMap cluster_map, const ServerOptions& options)
    : loop_(*shard.transfer_loop),
      trust_lease_(trust_lease),
      shard_count_(identity.shard_count),
      identity_{.file_system_id = identity.file_system_id, .endpoint = identity.endpoint},
      cluster_map_(std::move(cluster_map)),
      pool_(loop_, *shard.transfer_network, identity_, options.bulk_pool),
      router_(loop_, pool_, cluster_map_),
      chunk_client_(loop_, *shard.transfer_network, identity_, router_, options.bulk_pool),
      calls_(shard.loop, loop_),
      relay_(loop_, *this, std::move(find_relay), options.bulk_pool.silence_timeout),
      rpc_server_(loop_, *shard.transfer_network, identity, *this,
                  limit_idle_connections(options.rpc_server)) {}

Task<Result<proto::Response>> TransferLoop::call_replica(ServerId server,
                                                         std::shared_ptr<proto::Request> request) {
  return calls_.run_task<Result<proto::Response>>([this, server, request = std::move(request)] {
    return chunk_client_.call_replica(server, *request, runtime::kNoDeadline);
  });
}

void TransferLoop::set_cluster_map(rpc::SharedClusterMap cluster_map) {
  loop_.post([this, map = std::move(cluster_map)] {
    cluster_map_ = map;
    if (map->version() > router_.get_cluster_map()->version()) router_.set_cluster_map(map);
  });
}

Task<proto::Response> TransferLoop::handle_request(proto::Request& request) {
  request.clear_connection_id();  // No notification is routed to this loop.
  const ShardIndex shard = get_shard(GroupId{request.group()}, shard_count_);
  proto::Request relayed_request;
  relayed_request.Swap(&request);
  request.set_call_id(relayed_request.call_id());
  return relay_.relay_bulk_request(shard, std::move(relayed_request));
}

bool TransferLoop::is_server_removed(ServerId server) const {
  return protocol::is_server_removed(*cluster_map_, server);
}

}  // namespace tetherfs::server
