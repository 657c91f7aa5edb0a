#include "server/server.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/timer.h"
#include "server/message_file.h"
#include "server/shard.h"

namespace tetherfs::server {

Server::Server(ServerRuntime runtime, ServerId id, const proto::ClusterMap& cluster_map,
               const ServerOptions& options)
    : runtime_(std::move(runtime)),
      chunk_disk_(runtime_.disk.open_subdirectory(kChunkDirectoryName)),
      log_(runtime_.disk, runtime_.log_executor, options.log,
           runtime_.shards.front().loop.generate_random()),
      store_writer_(runtime_.store, runtime_.store_write_executor, runtime_.store_sync_executor) {
  const auto shared_map = std::make_shared<const proto::ClusterMap>(cluster_map);
  const auto shard_count = static_cast<std::uint32_t>(runtime_.shards.size());
  for (ShardIndex shard = 0; shard < shard_count; ++shard) {
    const rpc::ServerIdentity identity{.file_system_id = cluster_map.parameters().file_system_id(),
                                       .endpoint = {id, shard},
                                       .shard_count = shard_count};
    shards_.push_back(std::make_unique<Shard>(runtime_, identity, log_, store_writer_, *chunk_disk_,
                                              shared_map, options));
  }
  tasks_.spawn(refresh_cluster_map_periodically(options.map_refresh_interval));
}

Server::~Server() = default;

std::vector<proto::ReplicaStatus> Server::get_replica_statuses() const {
  std::vector<proto::ReplicaStatus> statuses;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    const proto::ShardStatus status = shard->get_status();
    statuses.insert(statuses.end(), status.replicas().begin(), status.replicas().end());
  }
  return statuses;
}

std::uint64_t Server::compute_store_digest(GroupId group) const {
  return shards_[get_shard(group, shards_.size())]->get_store(group).compute_digest();
}

storage::RowStore& Server::get_store(GroupId group) const {
  return shards_[get_shard(group, shards_.size())]->get_store(group);
}

proto::ShardStatus Server::get_shard_status(ShardIndex shard) const {
  return shards_.at(shard)->get_status();
}

Task<void> Server::refresh_cluster_map_periodically(runtime::Duration interval) {
  runtime::EventLoop& loop = runtime_.shards.front().loop;
  for (;;) {
    const runtime::Duration jitter(loop.generate_random() % interval.count());
    co_await runtime::sleep_for(loop, interval / 2 + jitter);
    const rpc::SharedClusterMap map = co_await shards_.front()->fetch_newer_cluster_map();
    if (!map) continue;

    spdlog::info("adopting version {} of the cluster map", map->version());
    // The log's executor is the only other user of this directory.
    runtime_.log_executor.post(
        [&disk = runtime_.disk, map] { write_message_file(disk, kClusterMapFileName, *map); });
    for (ShardIndex index = 0; index < shards_.size(); ++index) {
      runtime_.shards[index].loop.post(
          [&shard = *shards_[index], map] { shard.set_cluster_map(map); });
    }
  }
}

}  // namespace tetherfs::server
