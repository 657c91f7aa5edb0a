#include "simulation/configuration.h"

#include <vector>

#include <fmt/chrono.h>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/units.h"
#include "control/placement/placement.h"
#include "protocol/conversions.h"
#include "protocol/features.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// Returns `default_value` for about half of the seeds, and otherwise one of `alternatives`.
template <typename T>
T vary_option(Random& random, T default_value,
              std::initializer_list<std::type_identity_t<T>> alternatives) {
  return random.generate_bool(0.5) ? default_value : random.choose_value(alternatives);
}

proto::ClusterMap generate_cluster_map(Random& random, int min_server_count) {
  std::vector<proto::ServerInfo> servers(random.generate_between(min_server_count, 7));
  for (std::uint32_t index = 0; index < servers.size(); ++index) {
    servers[index].set_id(index + 1);
    servers[index].set_address(format_server_address(index + 1));
  }
  proto::FileSystemParameters parameters;
  parameters.set_format_time(protocol::encode_time(SimulatedClock::kWallEpoch));
  parameters.set_file_system_id(random.generate_bits());
  parameters.set_name_hash_seed(random.generate_bits());
  parameters.set_object_number_bits(
      random.choose_value({4U, 4U, 5U, 6U, kDefaultObjectNumberBits}));
  parameters.set_orphan_grace_milliseconds(random.choose_value({500, 1000, 2000}));
  parameters.set_lock_lease_milliseconds(random.choose_value({500, 1000, 2000}));
  const std::uint32_t replica_count = servers.size() >= 5 ? random.choose_value({3, 5}) : 3;
  const std::uint32_t partition_count = random.choose_value({1, 2, 3, 3, 4, 4, 6, 8});
  proto::ClusterMap map =
      control::make_initial_map(servers, replica_count, partition_count, parameters);
  map.mutable_policy()->set_lost_server_seconds(random.choose_value({1, 2, 4, 60}));
  return map;
}

NetworkOptions generate_network_options(Random& random) {
  NetworkOptions options;
  options.latency.max = vary_option(random, options.latency.max, {1ms, 5ms});
  options.loss_probability = vary_option(random, 0.0, {0.0005, 0.003, 0.02});
  options.duplication_probability = vary_option(random, 0.0, {0.005, 0.05});
  options.reordering_probability = vary_option(random, 0.0, {0.01, 0.1});
  options.refusal_probability = vary_option(random, 0.0, {0.2});
  options.reordering_delay.max = random.choose_value<Duration>({2ms, 20ms, 200ms, 2s});
  return options;
}

replication::ReplicationOptions generate_replication_options(Random& random) {
  replication::ReplicationOptions options;
  options.preferred_leader_delay = vary_option(random, options.preferred_leader_delay, {100ms, 1s});
  options.cached_entry_bytes = vary_option(random, options.cached_entry_bytes, {1, 2 * kKibibyte});
  options.retained_entry_count =
      random.choose_value<std::uint64_t>({1, 4, 16, options.retained_entry_count});
  options.max_compaction_delay = vary_option(random, options.max_compaction_delay, {50ms, 1s});
  options.commits.min_interval = vary_option(random, options.commits.min_interval, {500us, 2ms});
  options.max_apply_batch = vary_option(random, options.max_apply_batch, {1, 3});
  options.snapshot_chunk_bytes =
      vary_option(random, options.snapshot_chunk_bytes, {100, kKibibyte});

  options.sends_effects = random.generate_bool(0.5);
  raft::Options& raft = options.raft;
  raft.max_append_bytes = vary_option(random, raft.max_append_bytes, {1, kKibibyte});
  raft.max_inflight_entries = vary_option(random, raft.max_inflight_entries, {1, 4});
  raft.max_uncommitted_bytes = vary_option(random, raft.max_uncommitted_bytes, {kKibibyte});
  return options;
}

// Small budgets make a short run evict, flush, truncate the log and send snapshots.
server::ServerOptions generate_server_options(Random& random) {
  server::ServerOptions options;
  options.pool.retransmit_interval = random.choose_value<Duration>({20ms, 100ms, 500ms});
  options.bulk_pool.retransmit_interval = options.pool.retransmit_interval;
  options.rpc_server.max_active_requests =
      vary_option(random, options.rpc_server.max_active_requests, {4, 16});

  options.replication = generate_replication_options(random);

  options.log.segment_bytes = random.choose_value({2, 8, 32}) * kKibibyte;
  options.log.budget_bytes = options.log.segment_bytes * random.choose_value({2, 4, 32});
  options.log.backlog_bytes = vary_option(random, options.log.backlog_bytes, {4 * kKibibyte});

  options.store.cache_bytes = vary_option(random, options.store.cache_bytes, {0, 2 * kKibibyte});
  options.store.dirty_bytes =
      vary_option(random, options.store.dirty_bytes, {kKibibyte, 8 * kKibibyte});
  options.store.flush_bytes = vary_option(random, options.store.flush_bytes, {1, kKibibyte});
  options.store.sync_interval = vary_option(random, options.store.sync_interval, {10ms, 100ms});
  options.store.checkpoint_entry_count = options.log.segment_bytes / 32;
  options.store.snapshot_table_bytes = options.log.segment_bytes / 4;

  options.metadata.session_timeout =
      vary_option(random, options.metadata.session_timeout, {2s, 10s});
  options.metadata.intent_timeout =
      vary_option(random, options.metadata.intent_timeout, {2ms, 20ms});
  // Simulated loops are never busy.
  options.offload_busy_percent = vary_option(random, options.offload_busy_percent, {0});
  options.metadata.commits_in_parallel = vary_option(random, true, {false});
  options.metadata.max_resolution_delay =
      vary_option(random, options.metadata.max_resolution_delay, {100us, 300ms});
  options.metadata.compaction_delay = random.choose_value<Duration>({20ms, 200ms, 1s});
  // Most files of the workloads are so small that they would otherwise never be uploaded as chunks.
  options.metadata.max_inline_backlog_bytes = 2 * kMaxInlineBytes;
  options.metadata.max_scan_page_cells =
      vary_option(random, options.metadata.max_scan_page_cells, {2, 7});
  options.metadata.max_locks_per_expiry =
      vary_option(random, options.metadata.max_locks_per_expiry, {1, 2});
  options.metadata.max_directory_moves =
      vary_option(random, options.metadata.max_directory_moves, {1, 2});
  options.metadata.max_grant_count =
      vary_option(random, options.metadata.max_grant_count, {4, 16, 128});
  options.metadata.hot_session_count =
      vary_option(random, options.metadata.hot_session_count, {1, 1, 2});
  options.metadata.cooling_duration =
      vary_option(random, options.metadata.cooling_duration, {100ms, 2s});
  metadata::EntryHistoryOptions& history = options.metadata.entry_history;
  history.min_entry_count = random.choose_value<std::uint64_t>({0, 0, 2, history.min_entry_count});
  history.max_bytes = vary_option(random, history.max_bytes, {kKibibyte});
  options.chunk.max_write_bytes = vary_option(random, options.chunk.max_write_bytes, {1});
  options.chunk.remaining_copy_timeout =
      vary_option(random, options.chunk.remaining_copy_timeout, {1ms});
  options.chunk.fetch_delay = vary_option(random, options.chunk.fetch_delay, {1ms});
  options.chunk.disk_timeout = vary_option(random, options.chunk.disk_timeout, {2s});
  options.chunk.max_disk_queue_bytes = vary_option(random, options.chunk.max_disk_queue_bytes, {1});
  options.chunk.scrub_period = options.replication.scrub_period =
      vary_option(random, options.chunk.scrub_period, {3s, 20s});
  control::ControlOptions& control = options.control;
  control.poll_interval = vary_option(random, control.poll_interval, {200ms});
  control.move_target_timeout = vary_option(random, control.move_target_timeout, {500ms, 2s});
  options.forward_timeout = vary_option(random, options.forward_timeout, {300ms});
  return options;
}

WorkloadOptions generate_workload_options(Random& random) {
  WorkloadOptions options;
  options.client_count = random.generate_between(2, 5);
  options.worker_count = random.generate_between(1, 2);
  options.name_count = random.generate_between(2, 6);
  options.max_directory_count = random.generate_between(3, 10);
  options.max_entry_count = options.max_directory_count + random.generate_between(2, 12);
  options.unprivileged_probability = vary_option(random, 0.0, {0.1, 0.5});
  options.short_timeout_probability = vary_option(random, 0.0, {0.02, 0.1});
  options.large_content_probability = vary_option(random, 0.05, {0.5});
  return options;
}

}  // namespace

Duration Configuration::get_orphan_grace() const {
  return milliseconds(cluster_map.parameters().orphan_grace_milliseconds());
}

Duration Configuration::get_lock_lease() const {
  return milliseconds(cluster_map.parameters().lock_lease_milliseconds());
}

std::string format_server_address(std::uint32_t id) { return fmt::format("server-{}:7000", id); }

Configuration generate_configuration(Random& random) {
  Configuration configuration;
  configuration.cluster_map = generate_cluster_map(random, /*min_server_count=*/3);
  configuration.max_shard_count = random.generate_between(1, 3);
  configuration.data_disk_count = vary_option(random, 0U, {2, 3});
  configuration.max_clock_drift = vary_option(random, 0.0, {0.001, 0.05});
  ProcessOptions& process = configuration.process;
  process.loop_latency.max = vary_option(random, process.loop_latency.max, {300us, 2ms});
  process.executor_latency.max = vary_option(random, process.executor_latency.max, {2ms, 8ms});
  configuration.network = generate_network_options(random);
  configuration.server = generate_server_options(random);
  configuration.workload = generate_workload_options(random);
  return configuration;
}

proto::ErasureCode generate_code(Random& random) {
  proto::ErasureCode code;
  code.set_data_count(random.generate_between(2U, 3U));
  code.set_parity_count(2);
  return code;
}

Configuration generate_project_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  if (random.generate_bool(0.5)) return configuration;
  configuration.cluster_map.set_feature_version(protocol::kMaxFeatureVersion);
  configuration.cluster_map.set_are_acls_enabled(true);
  configuration.workload.uses_acls = true;
  configuration.workload.uses_container_calls = true;
  configuration.workload.unprivileged_probability = 0.5;
  return configuration;
}

Configuration generate_coding_configuration(Random& random) {
  Configuration configuration = generate_configuration(random);
  configuration.cluster_map = generate_cluster_map(random, /*min_server_count=*/5);
  configuration.cluster_map.set_feature_version(protocol::kMaxFeatureVersion);
  proto::CodingPolicy& policy = *configuration.cluster_map.mutable_coding();
  *policy.mutable_code() = generate_code(random);
  policy.set_is_conversion_enabled(true);
  policy.set_encode_after_seconds(0);
  configuration.server.chunk.coding_interval = random.choose_value<Duration>({50ms, 100ms, 200ms});
  return configuration;
}

Configuration generate_snapshot_configuration(Random& random) {
  Configuration configuration = random.generate_bool(0.5) ? generate_coding_configuration(random)
                                                          : generate_project_configuration(random);
  configuration.cluster_map.set_feature_version(protocol::kMaxFeatureVersion);
  if (random.generate_bool(0.6))
    configuration.cluster_map.mutable_parameters()->set_object_number_bits(
        kDefaultObjectNumberBits);
  metadata::ServiceOptions& options = configuration.server.metadata;
  options.max_merged_cells = vary_option(random, options.max_merged_cells, {2, 7});
  return configuration;
}

std::string format_configuration(const Configuration& configuration) {
  const proto::ClusterMap& map = configuration.cluster_map;
  const NetworkOptions& network = configuration.network;
  return fmt::format(
      "servers={} replicas={} partitions={} max_shards={} number_bits={} orphan_grace={} "
      "lock_lease={} session_timeout={} clients={} loss={} duplication={} reordering={} "
      "reordering_delay={}",
      map.servers_size(), map.partitions(0).servers_size(), map.partitions_size(),
      configuration.max_shard_count, map.parameters().object_number_bits(),
      duration_cast<milliseconds>(configuration.get_orphan_grace()),
      duration_cast<milliseconds>(configuration.get_lock_lease()),
      duration_cast<milliseconds>(configuration.server.metadata.session_timeout),
      configuration.workload.client_count, network.loss_probability,
      network.duplication_probability, network.reordering_probability,
      duration_cast<milliseconds>(network.reordering_delay.max));
}

}  // namespace tetherfs::simulation
