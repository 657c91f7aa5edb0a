#include "server/metrics/server_metrics.h"

#include <algorithm>
#include <string>

#include "base/error_table.h"
#include "control/placement/topology.h"
#include "protocol/cluster_map.h"
#include "server/server.h"
#include "server/shard.h"

namespace tetherfs::server {
namespace {

using metrics::MetricSet;

const char* get_kind_name(GroupId group) {
  if (is_partition(group)) return "partition";
  return is_chunk_group(group) ? "chunk" : "control";
}

void add_request_metrics(const std::vector<const rpc::RequestRecorder*>& recorders,
                         MetricSet& metrics) {
  const std::vector<std::string>& names = rpc::get_operation_names();
  for (std::size_t operation = 0; operation < names.size(); ++operation) {
    runtime::LatencyHistogram::Totals totals;
    for (const auto* recorder : recorders) recorder->get_durations(operation).add_to_totals(totals);
    metrics.add_histogram("tetherfs_server_request_duration_seconds",
                          "From the arrival of a client's request to its response.", totals,
                          {{"operation", names[operation]}});
  }
  for (const rpc::RequestRecorder* recorder : recorders) {
    for (std::uint32_t number = 1; number < rpc::RequestRecorder::kErrorCount; ++number) {
      // An error that has not occurred is listed too, so that rate() sees its first occurrence.
      if (to_underlying(decode_error(number)) != number) continue;
      metrics.add_counter("tetherfs_server_request_errors_total",
                          "Error responses to clients, including those that they retry.",
                          recorder->get_error_count(number),
                          {{"error", std::string(get_message(Error{number}))}});
    }
    metrics.add_counter("tetherfs_server_received_bytes_total", "Size of the clients' requests.",
                        recorder->get_received_bytes());
    metrics.add_counter("tetherfs_server_sent_bytes_total", "Size of the responses to clients.",
                        recorder->get_sent_bytes());
  }
}

void add_replica_metrics(const proto::ReplicaStatus& replica, std::uint32_t group_size,
                         MetricSet& metrics) {
  const metrics::Labels labels{{"kind", get_kind_name(GroupId{replica.group()})}};
  const bool is_leader = replica.is_serving();
  const auto in_sync_count = static_cast<std::uint32_t>(replica.in_sync_servers_size());
  metrics.add_gauge("tetherfs_server_replicas", "Replicas on this server.", 1, labels);
  metrics.add_gauge(
      "tetherfs_server_led_groups", "Groups that this server leads with a majority.",
      is_leader && 2 * replica.in_sync_servers_size() > replica.membership().voters_size(), labels);
  metrics.add_gauge("tetherfs_server_degraded_groups",
                    "Groups that this server leads, and that lack a replica in sync.",
                    is_leader && in_sync_count < group_size, labels);
  metrics.add_gauge("tetherfs_server_objects", "Objects in the partitions that this server leads.",
                    is_leader ? replica.object_count() : 0);
  const proto::TreeSnapshotUsage& snapshots = replica.tree_snapshot_usage();
  metrics.add_gauge(
      "tetherfs_server_snapshots", "Snapshots, if this server leads partition 0.",
      is_leader && GroupId{replica.group()} == kRootPartition ? replica.tree_snapshot_count() : 0);
  metrics.add_gauge("tetherfs_server_snapshot_data_bytes",
                    "File data that only snapshots keep, in the partitions that this server leads.",
                    is_leader ? snapshots.chunk_bytes() : 0);
  metrics.add_gauge("tetherfs_server_snapshot_metadata_bytes", "The same for metadata.",
                    is_leader ? snapshots.metadata_bytes() : 0);
  metrics.add_gauge("tetherfs_server_chunk_bytes", "File data in this server's replicas.",
                    replica.chunk_bytes());
  metrics.add_gauge("tetherfs_server_missing_chunks", "Chunks without an intact file here.",
                    replica.missing_chunk_count());
  metrics.add_gauge("tetherfs_server_lost_chunks", "Missing chunks that no replica can supply.",
                    replica.lost_chunk_count());
  const proto::CodingStatus& coding = replica.coding();
  metrics.add_gauge("tetherfs_server_coded_bytes", "File data in the stripes of the led groups.",
                    coding.totals().live_bytes());
  metrics.add_gauge("tetherfs_server_fragment_bytes", "The space that those stripes take.",
                    coding.totals().fragment_bytes());
  metrics.add_gauge("tetherfs_server_missing_fragments",
                    "Their fragments that are corrupt, or on a disk or a server that is down.",
                    coding.missing_fragment_count() + coding.offline_fragment_count());
  metrics.add_gauge("tetherfs_server_lost_stripes", "Stripes with too few fragments for a repair.",
                    coding.lost_stripe_count());
}

}  // namespace

ServerMetrics::ServerMetrics(const Server& server) {
  for (const std::unique_ptr<Shard>& shard : server.get_shards()) {
    queries_.emplace_back(shard->get_loop(), [&shard = *shard] {
      const proto::ClusterMap& map = shard.get_cluster_map();
      return ShardSnapshot{.status = shard.get_status(),
                           .group_count = protocol::list_groups(map).size(),
                           .group_size = control::get_group_size(map),
                           .active_feature_version = map.feature_version(),
                           .client_connection_count = shard.get_rpc_server().list_clients().size(),
                           .busy_time = shard.get_loop().get_busy_time()};
    });
    for (const auto* recorder : shard->list_recorders()) recorders_.push_back(recorder);
  }
}

void ServerMetrics::collect_metrics(MetricSet& metrics) {
  add_request_metrics(recorders_, metrics);
  for (auto& query : queries_) query.start_query();
  const auto deadline = std::chrono::steady_clock::now() + metrics::kLoopQueryTimeout;
  std::vector<ShardSnapshot> shards;
  for (auto& query : queries_) {
    if (auto shard = query.wait_for_value(deadline)) shards.push_back(std::move(*shard));
  }
  metrics.add_gauge("tetherfs_server_stalled_shards", "Shards that did not answer this scrape.",
                    queries_.size() - shards.size());
  // A partial sum would look like the reset of a counter.
  if (shards.size() < queries_.size()) return;
  add_server_metrics(shards.front(), metrics);
  for (std::size_t index = 0; index < shards.size(); ++index) {
    add_shard_metrics(shards[index], metrics);
    metrics.add_counter("tetherfs_server_shard_busy_seconds_total",
                        "Time that the shard's event loop has spent on callbacks.",
                        std::chrono::duration<double>(shards[index].busy_time).count(),
                        {{"shard", std::to_string(index)}});
  }
}

void ServerMetrics::add_shard_metrics(const ShardSnapshot& shard, MetricSet& metrics) {
  for (const proto::ReplicaStatus& replica : shard.status.replicas()) {
    add_replica_metrics(replica, shard.group_size, metrics);
  }
  metrics.add_gauge("tetherfs_server_client_connections", "Connections of clients to the shards.",
                    shard.client_connection_count);
  for (const auto& [name, value] : shard.status.counters()) {
    metrics.add_counter("tetherfs_server_events_total", "The counters of tetherfs status --json.",
                        value, {{"event", name}});
  }
}

void ServerMetrics::add_server_metrics(const ShardSnapshot& shard, MetricSet& metrics) {
  const proto::ShardStatus& status = shard.status;
  metrics.add_gauge("tetherfs_cluster_groups", "Groups in this server's cluster map.",
                    shard.group_count);
  metrics.add_gauge("tetherfs_cluster_feature_version", "The active feature version.",
                    shard.active_feature_version);
  metrics.add_gauge("tetherfs_server_feature_version", "The highest that this server supports.",
                    status.feature_version());
  metrics.add_gauge("tetherfs_server_disk_size_bytes", "Size of the data directory's disk.",
                    status.disk_space().total_bytes());
  metrics.add_gauge("tetherfs_server_disk_available_bytes", "Its space above the reserve.",
                    status.disk_space().available_bytes());
  metrics.add_gauge("tetherfs_server_chunk_capacity_bytes", "Size of the disks that take chunks.",
                    status.chunk_space().total_bytes());
  metrics.add_gauge("tetherfs_server_chunk_available_bytes", "Space for more file data.",
                    status.chunk_space().available_bytes());
  metrics.add_gauge("tetherfs_server_faulty_disks",
                    "Data disks that are failed, missing or stalled.",
                    std::ranges::count_if(status.disks(), [](const proto::DiskStatus& disk) {
                      return disk.record().state() != proto::DiskRecord::REMOVED &&
                             disk.condition() != proto::DiskStatus::ONLINE;
                    }));
  metrics.add_gauge("tetherfs_server_disk_stalled", "1 while a disk operation is stalled.",
                    status.is_disk_stalled());
  metrics.add_gauge("tetherfs_server_slow", "1 while an event loop gets too little processor time.",
                    status.loop_delay_percent() > 0);
  metrics.add_gauge("tetherfs_server_recovering",
                    "1 while it refills an empty, old or corrupt disk.", status.is_recovering());
  metrics.add_gauge("tetherfs_server_store_corrupt", "1 while a corrupt store awaits its rebuild.",
                    status.has_store_corruption());
}

}  // namespace tetherfs::server
