#include "server/server.h"

#include <utility>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/history.h"
#include "server/disks/disk_registry.h"
#include "server/message_file.h"
#include "server/shard.h"

namespace tetherfs::server {
namespace {

void validate_feature_version(const proto::ClusterMap& map, std::uint32_t supported_version) {
  if (map.feature_version() <= supported_version) return;
  throw SetupError(
      fmt::format("the cluster uses feature version {}, but this server supports only version {}; "
                  "run a later release, or raise feature_version in its config",
                  map.feature_version(), supported_version));
}

chunk::DiskRuntime open_builtin_disk(const ServerRuntime& runtime, chunk::Executors executors) {
  return {.path = runtime.disk.get_path(kChunkDirectoryName),
          .directory = runtime.disk.open_subdirectory(kChunkDirectoryName),
          .executors = std::move(executors),
          .measure_space = runtime.measure_disk_space,
          .initial_space = runtime.get_disk_space()};
}

}  // namespace

Server::Server(ServerRuntime runtime, ServerId id, const proto::ClusterMap& cluster_map,
               const ServerOptions& options)
    : runtime_(std::move(runtime)),
      disks_(options.chunk, open_builtin_disk(runtime_, executors_.chunks),
             read_disk_registry(runtime_.disk)),
      log_(runtime_.disk, executors_.log, options.log,
           runtime_.shards.front().loop.generate_random(),
           executors_.store_reads.empty() ? nullptr : executors_.store_reads.back(),
           runtime_.on_log_position_durable),
      store_writer_(runtime_.store, executors_.store_writer, runtime_.store_sync_executor,
                    executors_.store_reads,
                    executors_.snapshot_reader ? &*executors_.snapshot_reader : nullptr),
      commit_policy_(options.replication.commits),
      snapshot_limiters_(options.replication),
      stored_map_version_(cluster_map.version()),
      stored_history_(cluster_map.history()),
      feature_version_(options.feature_version) {
  validate_feature_version(cluster_map, feature_version_);
  disk_state_.begin_boot(log_);
  disks_.follow_cluster_map(cluster_map, id);
  const SharedServices shared{
      log_,
      store_writer_,
      disks_,
      liveness_,
      commit_policy_,
      request_counts_,
      snapshot_limiters_,
      fetch_window_,
      disk_state_,
      executors_,
      trust_lease_,
      std::bind_front(&Server::send_notifications, this),
      [this](ShardIndex shard) -> rpc::ShardRelay& { return shards_[shard]->get_relay(); },
      std::bind_front(&Server::adopt_cluster_map, this)};
  const auto shared_map = std::make_shared<const proto::ClusterMap>(cluster_map);
  const auto shard_count = static_cast<std::uint32_t>(runtime_.shards.size());
  for (ShardIndex shard = 0; shard < shard_count; ++shard) {
    const rpc::ServerIdentity identity{.file_system_id = cluster_map.parameters().file_system_id(),
                                       .endpoint = {id, shard},
                                       .shard_count = shard_count};
    shards_.push_back(std::make_unique<Shard>(runtime_, identity, shared, shared_map, options));
  }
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

void Server::send_notifications(ShardIndex shard, proto::NotifyClientsRequest batch) {
  runtime_.shards[shard].loop.post([this, shard, batch = std::move(batch)]() mutable {
    for (auto& notification : *batch.mutable_notifications()) {
      const rpc::ConnectionId connection{notification.connection_id()};
      if (rpc::is_relay_connection(connection)) {
        shards_[shard]->get_relay_service().handle_notification(notification.payload());
      } else {
        shards_[shard]->get_rpc_server().send_notification(
            connection, std::move(*notification.mutable_payload()));
      }
    }
  });
}

// No shard acts on a map before it is durable, so a restart never brings back a deleted replica.
void Server::adopt_cluster_map(rpc::SharedClusterMap cluster_map) {
  // The log's executor is the only other user of this directory.
  runtime_.log_executor.post([this, map = std::move(cluster_map)] {
    if (protocol::are_siblings(stored_history_, map->history())) {
      return switch_to_sibling_history(*map);
    }
    if (map->version() <= stored_map_version_) return;
    if (disk_state_.get_boot_state().is_old() &&
        protocol::get_history_id(map->history()) != protocol::get_history_id(stored_history_)) {
      disk_state_.forget_peer_versions();
    }
    store_cluster_map(*map);
    validate_feature_version(*map, feature_version_);
    for (ShardIndex index = 0; index < shards_.size(); ++index) {
      runtime_.shards[index].loop.post(
          [&shard = *shards_[index], map] { shard.set_cluster_map(map); });
    }
  });
}

void Server::store_cluster_map(const proto::ClusterMap& map) {
  stored_map_version_ = map.version();
  stored_history_ = map.history();
  spdlog::info("adopting version {} of the cluster map", map.version());
  write_message_file(runtime_.disk, kClusterMapFileName, map);
  runtime_.on_map_stored(map);
}

// The request to discard the logs is durable first, so no start opens them with `map`.
void Server::switch_to_sibling_history(const proto::ClusterMap& map) {
  const protocol::HistoryId new_id = protocol::get_history_id(map.history());
  if (protocol::has_discarded(stored_history_, new_id)) return;
  hit_probe<"recovery.sibling_history_discarded">();
  spdlog::warn(
      "the cluster follows history {}, so the logs of history {} are discarded",
      protocol::format_history_id(map.parameters(), new_id),
      protocol::format_history_id(map.parameters(), protocol::get_history_id(stored_history_)));
  runtime_.discard_storage();
  disk_state_.forget_peer_versions();
  store_cluster_map(map);
  runtime_.restart_server();
}

}  // namespace tetherfs::server
