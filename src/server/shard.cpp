#include "server/shard.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/corruption.h"
#include "base/error_table.h"
#include "base/probe.h"
#include "control/control_group.h"
#include "control/map_validation.h"
#include "control/trust_policy.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/relay.h"
#include "runtime/timer.h"
#include "server/disks/disk_registry.h"
#include "server/metrics/activity_report.h"
#include "server/recovery/clock_correction.h"
#include "server/recovery/corruption_restart.h"
#include "server/recovery/shard_recovery.h"
#include "server/relay/open_report_batch.h"
#include "server/relay/renewal_batch.h"

namespace tetherfs::server {
namespace {

template <typename Service>
Dispatcher::Handler make_handler(Service& service) {
  return std::bind_front(&Service::handle_request, &service);
}

Task<proto::Response> answer_with_status(Result<void> status) {
  proto::Response response;
  response.set_error(encode_status(status));
  co_return response;
}

// The result is sorted.
std::vector<ServerId> list_removed_servers(const proto::ClusterMap& map) {
  std::vector<ServerId> servers;
  for (std::uint32_t id = 1; id <= map.last_server_id(); ++id) {
    if (protocol::is_server_removed(map, ServerId{id})) servers.push_back(ServerId{id});
  }
  return servers;
}

// Clients and leaders rely on every feature up to protocol::kMinFeatureVersion.
bool depends_on_feature_version(const proto::Request& request) {
  if (!request.has_get_cluster_map()) return request.has_mutation() || request.has_query();
  return request.get_cluster_map().known_version() == 0 &&
         !request.get_cluster_map().accepts_pending_feature_version();
}

bool is_transfer_request(const proto::Request& request) {
  return request.has_fragment() || request.has_read_fragment() || request.has_get_disks() ||
         request.has_read_chunk() || request.has_admit_chunk() || request.has_offer_chunks() ||
         request.has_restore_chunk() || request.has_suspect_fragment() ||
         request.has_write_chunk() || request.has_store_chunk();
}

// An idle client knows the servers' time of its last contact only from its heartbeats.
Task<proto::Response> add_time(Task<proto::Response> handler, metadata::Service& service) {
  proto::Response response = co_await handler;
  response.set_time(protocol::encode_time(service.get_time()));
  co_return response;
}

}  // namespace

Shard::Shard(const ServerRuntime& runtime, const rpc::ServerIdentity& identity,
             const SharedServices& shared, rpc::SharedClusterMap cluster_map,
             const ServerOptions& options)
    : runtime_(runtime),
      loop_(runtime.shards[identity.endpoint.shard].loop),
      identity_(identity),
      shared_(shared),
      cluster_map_(*cluster_map),
      feature_version_(options.feature_version),
      pool_(loop_, runtime.shards[identity.endpoint.shard].network,
            {.file_system_id = identity.file_system_id, .endpoint = identity.endpoint},
            options.pool),
      router_(loop_, pool_, std::move(cluster_map),
              {.no_forward = true,
               .is_map_valid =
                   [this](const proto::ClusterMap& map) {
                     return control::is_map_valid(map, cluster_map_.parameters());
                   }}),
      chunk_client_(loop_, runtime.shards[identity.endpoint.shard].network,
                    {.file_system_id = identity.file_system_id, .endpoint = identity.endpoint},
                    router_, options.bulk_pool),
      transfer_loop_(runtime.shards[identity.endpoint.shard].transfer_loop != nullptr
                         ? std::make_unique<TransferLoop>(
                               runtime.shards[identity.endpoint.shard], identity, shared.find_relay,
                               shared.trust_lease, router_.get_cluster_map(), options)
                         : nullptr),
      dispatcher_(loop_, pool_, router_, identity, options.forward_timeout,
                  OffloadPolicy(loop_, shared.request_counts, identity.endpoint.shard,
                                options.offload_busy_percent),
                  get_last_run_time()),
      space_tracker_(loop_, router_, identity.endpoint.server,
                     std::bind_front(&Shard::get_own_space, this)),
      duplicating_caller_(options.duplicate_request_delay
                              ? std::make_unique<DuplicatingCaller>(
                                    loop_, router_, *options.duplicate_request_delay)
                              : nullptr),
      metadata_(metadata::create_service(loop_, get_metadata_caller(), chunk_client_,
                                         notifications_, cluster_map_,
                                         add_callbacks(options.metadata))),
      chunk_context_{
          .loop = loop_,
          .server = identity.endpoint.server,
          .shard_count = identity.shard_count,
          .disks = shared.disks,
          .caller = router_,
          .chunk_client = chunk_client_,
          .cluster_map = cluster_map_,
          .options = options.chunk,
          .inbound_snapshots = shared.snapshot_limiters.inbound,
          .fetch_window = shared.fetch_window,
          .call_server = std::bind_front(&Shard::send_bulk_request, this),
          .is_data_directory_stalled = [this] { return replicas_.get_disk_monitor().is_stalled(); },
          .is_recovering = [this] { return shared_.disk_state.is_old(); },
          .is_data_directory_replacement =
              shared.disk_state.get_boot_state().version().epoch() != 0},
      control_context_{.loop = loop_, .pool = pool_, .caller = router_, .options = options.control},
      store_(loop_, shared.store_writer, options.store),
      replicas_(loop_, identity.endpoint, identity.shard_count, shared.log, store_, transport_,
                shared.liveness, shared.commit_policy, shared.snapshot_limiters, shared.disk_state,
                options.replication, std::bind_front(&Shard::create_state_machine, this)),
      state_exchange_(loop_, identity.endpoint, pool_, router_, shared.disk_state, replicas_,
                      cluster_map_, runtime.backup.cluster_map()),
      replica_manager_(replicas_, *this, cluster_map_),
      disk_maintenance_(chunk_context_, identity.endpoint.shard, chunk_groups_,
                        {.is_recovering = [this] { return shared_.disk_state.is_old(); },
                         .resume_file_removals = [this] { resume_file_removals(); }}),
      relay_(loop_, *this, shared.find_relay, options.pool.silence_timeout),
      rpc_server_(loop_, runtime.shards[identity.endpoint.shard].network, identity, *this,
                  options.rpc_server) {
  // The stored map has no time of a removal.
  record_server_removals({});
  shared.executors.add_to_monitor(replicas_.get_context().disk_monitor);
  replicas_.get_context().has_spare_disk_space = [this, min_bytes = 8 * options.log.budget_bytes] {
    return runtime_.get_disk_space().available_bytes() >= min_bytes;
  };
  replicas_.get_context().get_store_free_bytes = runtime_.get_store_free_bytes;
  replicas_.get_context().is_reserve_in_use = [this] {
    return runtime_.get_disk_space().available_bytes() == 0;
  };
  replicas_.get_context().get_thread_cpu_time = runtime_.get_thread_cpu_time;
  replicas_.get_context().get_request_count =
      std::bind_front(&Dispatcher::get_request_count, &dispatcher_);
  replicas_.get_context().get_machine_load = runtime_.get_machine_load;
  replicas_.get_context().can_move_for_load = [this](GroupId group) {
    const auto partition = partitions_.find(group);
    return partition != partitions_.end() && !partition->second->is_hot();
  };
  pool_.set_local_transport(identity.shard_count,
                            std::bind_front(&rpc::ShardRelay::call_shard, &relay_));
  router_.set_local_handler(local_requests_,
                            std::bind_front(&Dispatcher::handle_if_leader, &dispatcher_));
  pool_.set_peer_batch_handler([this](rpc::Endpoint sender, std::string_view payload) {
    return is_server_removed(sender.server) || handle_peer_batch(sender, payload);
  });
  pool_.set_close_handler(
      std::bind_front(&replication::ReplicaHost::on_connection_closed, &replicas_));
  router_.set_map_handler([this](rpc::SharedClusterMap map) {
    if (!needs_confirmation(*map)) shared_.adopt_cluster_map(std::move(map));
  });
  tasks_.spawn(correct_clock_periodically(loop_, router_, identity.endpoint.server,
                                          options.metadata.max_clock_skew / 4, *metadata_));
  if (shared.disk_state.is_old()) {
    tasks_.spawn(recover_shard(loop_, pool_, router_, cluster_map_, runtime.backup,
                               replica_manager_, shared.disk_state, shared.adopt_cluster_map));
  } else {
    resume_file_removals();
  }
  if (identity.endpoint.shard == 0) {
    tasks_.spawn(watch_disks(loop_, shared.disks, runtime));
    tasks_.spawn(watch_cluster_map(loop_, router_, identity.endpoint.server));
    tasks_.spawn(shared.trust_lease.renew_periodically(
        {loop_, pool_, router_, cluster_map_, identity.endpoint.server}));
    if (runtime.is_store_verifiable) {
      tasks_.spawn(
          restart_after_latent_corruption(loop_, pool_, router_, identity.endpoint.server));
    }
    if (runtime.remove_quarantine) {
      tasks_.spawn(release_blocking_quarantine(
          loop_, pool_, router_, identity.endpoint.server,
          [this] {
            return shared_.disk_state.is_old() &&
                   (runtime_.get_disk_space().is_full() ||
                    loop_.get_monotonic_time() <
                        shared_.snapshot_limiters.space_wait_end_time.load());
          },
          runtime.remove_quarantine));
    }
  }
}

std::unique_ptr<replication::StateMachine> Shard::create_state_machine(
    replication::Replica& replica) {
  if (replica.get_group() == kControlGroup) {
    auto control_group = std::make_unique<control::ControlGroup>(
        control_context_, replica, cluster_map_, std::bind_front(&Shard::offer_applied_map, this));
    dispatcher_.add_group(replica, make_handler(*control_group));
    return control_group;
  }
  if (is_chunk_group(replica.get_group())) {
    retired_groups_.cancel_removal(replica.get_group());
    auto chunk_group = std::make_unique<chunk::ChunkGroup>(chunk_context_, replica);
    dispatcher_.add_group(replica, make_handler(*chunk_group));
    chunk_groups_.emplace(replica.get_group(), chunk_group.get());
    return chunk_group;
  }
  std::unique_ptr<metadata::Partition> partition = metadata_->create_partition(replica);
  dispatcher_.add_group(replica, make_handler(*partition));
  partitions_.emplace(replica.get_group(), partition.get());
  return partition;
}

std::optional<runtime::MonotonicTime> Shard::get_last_run_time() const {
  if (!runtime_.last_run_time) return std::nullopt;
  const runtime::Duration downtime = loop_.get_wall_time() - *runtime_.last_run_time;
  return loop_.get_monotonic_time() - std::max(downtime, runtime::Duration());
}

rpc::Caller& Shard::get_metadata_caller() {
  if (duplicating_caller_) return *duplicating_caller_;
  return router_;
}

Task<void> Shard::release_state_machine(GroupId group) {
  partitions_.erase(group);
  chunk_groups_.erase(group);
  co_await dispatcher_.remove_group(group);
}

void Shard::release_files(GroupId group) {
  if (is_chunk_group(group)) retired_groups_.start_removal(group);
}

void Shard::resume_file_removals() {
  for (const proto::GroupPlacement& placement : cluster_map_.chunk_groups()) {
    const GroupId group{placement.group()};
    if (replicas_.is_on_shard(group) && replicas_.find_replica(group) == nullptr &&
        !protocol::has_replica_on(placement, identity_.endpoint.server)) {
      retired_groups_.start_removal(group);
    }
  }
}

// The sizes are those for file data, and `is_full` is that for metadata.
proto::Space Shard::get_own_space() const {
  proto::Space space = shared_.disks.get_space();
  space.set_is_full(runtime_.get_disk_space().is_full());
  return space;
}

Task<Result<proto::Response>> Shard::send_bulk_request(ServerId server,
                                                       std::shared_ptr<proto::Request> request) {
  if (transfer_loop_) co_return co_await transfer_loop_->call_replica(server, std::move(request));
  co_return co_await chunk_client_.call_replica(server, *request, runtime::kNoDeadline);
}

// A map that would delete restored logs may be from the history that the operator is replacing.
// recover_shard stores it once the control group has confirmed it.
bool Shard::needs_confirmation(const proto::ClusterMap& map) const {
  return shared_.disk_state.is_old() &&
         (protocol::lacks_groups_of(map, cluster_map_) ||
          protocol::are_siblings(map.history(), cluster_map_.history()));
}

Result<void> Shard::force_recovery(GroupId group, const proto::ForceRecoveryRequest& request) {
  replication::GroupReplica* replica = replicas_.find_replica(group);
  if (replica == nullptr) return Error::kNotFound;
  const proto::ClusterMap& map = group == kControlGroup ? request.cluster_map() : cluster_map_;
  if (!control::is_map_valid(map, cluster_map_.parameters()) ||
      !protocol::descends_from(map.history(), protocol::get_history_id(cluster_map_.history())) ||
      request.membership().recovery_term() != protocol::get_history_id(map.history())) {
    return Error::kInvalidArgument;
  }
  return replica->force_recovery(request);
}

// Goes through the loop, because a replica also loads a map while the server is being constructed.
void Shard::offer_applied_map(const proto::ClusterMap& cluster_map) {
  if (cluster_map.version() <= cluster_map_.version()) return;
  loop_.post([this, map = std::make_shared<const proto::ClusterMap>(cluster_map)] {
    shared_.adopt_cluster_map(map);
  });
}

Task<proto::Response> Shard::handle_request(proto::Request& request) {
  if (!protocol::descends_from(cluster_map_.history(), request.history_id())) {
    // A forced recovery may yet give a restored server a history that the sender can follow.
    return answer_with_status(shared_.disk_state.is_old() ? Error::kUnavailable
                                                          : Error::kIncompatible);
  }
  if (protocol::is_feature_version_pending(cluster_map_) && depends_on_feature_version(request)) {
    return answer_with_status(Error::kNotLeader);
  }
  if (has_carried_renewals(request))
    return handle_carried_renewals(loop_, *this, identity_.endpoint.server, request);
  if (request.has_mutation())
    shared_.commit_policy.record_mutation(request.mutation().id().client());
  ++request_count_;
  const ShardIndex shard = get_shard(GroupId{request.group()}, identity_.shard_count);
  // Only a server without transfer loops receives these on another shard.
  if (shard != identity_.endpoint.shard && is_transfer_request(request))
    return relay_.relay_bulk_request(shard, request);
  switch (request.body_case()) {
    case proto::Request::kUpdateLease:
      if (is_renewal_batch(request)) return handle_renewal_batch(loop_, *this, request);
      break;
    case proto::Request::kNotifyClients:
      notifications_.deliver_batch(std::move(*request.mutable_notify_clients()));
      return answer_with_status({});
    case proto::Request::kReportOpenBatch:
      return handle_open_report_batch(loop_, *this, request);
    case proto::Request::kHeartbeat:
      if (const ShardIndex relay_shard = HeartbeatRelay::get_shard(identity_.shard_count);
          relay_shard != identity_.endpoint.shard) {
        return relay_.relay_request(relay_shard, request);
      }
      return add_time(heartbeats_.handle_heartbeat(request), *metadata_);
    case proto::Request::kReportSessions:
      return heartbeats_.handle_report(std::move(*request.mutable_report_sessions()));
    case proto::Request::kResolvePaths:
      return metadata_->resolve_paths(request);
    case proto::Request::kGetActivity:
      return report_activity(loop_, rpc_server_, list_recorders(), request.get_activity());
    case proto::Request::kGetSpace:
      return space_tracker_.handle_request(request.get_space());
    case proto::Request::kExchangeState:
      return state_exchange_.handle_request(request.exchange_state());
    case proto::Request::kScrub: {
      const GroupId group{request.group()};
      if (replicas_.find_replica(group) == nullptr) return answer_with_status(Error::kNotLeader);
      return dispatcher_.track_request(group, start_scrub(group));
    }
    case proto::Request::kForceRecovery:
      return answer_with_status(force_recovery(GroupId{request.group()}, request.force_recovery()));
    case proto::Request::kFragment:
    case proto::Request::kReadFragment:
    case proto::Request::kGetDisks:
      return fragments_.handle_request(request);
    case proto::Request::kReadChunk:
      // The sender tries another replica at once.
      if (replicas_.get_disk_monitor().is_stalled(replication::DiskRole::kChunkReader)) {
        return answer_with_status(Error::kUnavailable);
      }
      [[fallthrough]];
    case proto::Request::kAdmitChunk:
    case proto::Request::kOfferChunks:
    case proto::Request::kRestoreChunk:
    case proto::Request::kSuspectFragment:
    case proto::Request::kWriteChunk:
    case proto::Request::kStoreChunk: {
      // Never forwarded, which would put chunks on the connections that carry heartbeats.
      const auto group = chunk_groups_.find(GroupId{request.group()});
      if (group == chunk_groups_.end()) return answer_with_status(Error::kNotLeader);
      return dispatcher_.track_request(group->first, group->second->handle_bulk_request(request));
    }
    case proto::Request::kGetClusterMap:
      if (request.get_cluster_map().from_control_group()) break;
      [[fallthrough]];
    case proto::Request::kGetShardStatus:
    case proto::Request::kGetWallTime:
    case proto::Request::BODY_NOT_SET:
      return answer_locally(request);
    default:
      break;
  }
  if (shard != identity_.endpoint.shard) {
    hit_probe<"server.request_forwarded_to_own_shard">();
    return relay_.relay_request(shard, request);
  }
  if (is_relay_request(request)) return relay_service_.handle_request(request);
  if (request.has_update_lease() && protocol::is_from_relay(request)) {
    notifications_.connect_to_server(ServerId{request.forwarding_server()});
  }
  return dispatcher_.dispatch_request(request);
}

Task<proto::Response> Shard::start_scrub(GroupId group) {
  const Result<LogIndex> index = co_await replicas_.find_replica(group)->request_scrub();
  proto::Response response;
  response.set_error(encode_status(index));
  if (index) response.mutable_scrub()->set_index(*index);
  co_return response;
}

Task<proto::Response> Shard::answer_locally(const proto::Request& request) {
  proto::Response response;
  if (request.has_get_cluster_map()) {
    co_await map_publisher_.answer_request(request.get_cluster_map(), response);
    dispatcher_.add_pause_to_response(response);
  } else if (request.has_get_shard_status()) {
    *response.mutable_shard_status() = get_status();
    // The reader adds up the counters of all shards.
    if (const runtime::MonotonicTime now = loop_.get_monotonic_time();
        identity_.endpoint.shard == 0 && now < removed_server_lease_end_time_) {
      (*response.mutable_shard_status()->mutable_counters())[control::kRemovedServerLeaseCounter] =
          (removed_server_lease_end_time_ - now) / std::chrono::milliseconds(1);
    }
    if (request.get_shard_status().omits_counters())
      response.mutable_shard_status()->clear_counters();
  } else if (request.has_get_wall_time()) {
    response.set_wall_time(protocol::encode_time(loop_.get_wall_time()));
  } else {
    response.set_error(to_underlying(Error::kUnsupported));
  }
  response.set_time(protocol::encode_time(metadata_->get_time()));
  co_return response;
}

metadata::ServiceOptions Shard::add_callbacks(metadata::ServiceOptions options) {
  options.is_out_of_space = std::bind_front(&SpaceTracker::has_full_replica, &space_tracker_);
  options.get_utilization_percent = [this] {
    return static_cast<std::uint32_t>(replication::get_utilization(replicas_.get_load()));
  };
  return options;
}

bool Shard::handle_peer_batch(rpc::Endpoint sender, std::string_view payload) {
  return replicas_.deliver_batch(sender, payload);
}

bool Shard::is_server_removed(ServerId server) const {
  return protocol::is_server_removed(cluster_map_, server);
}

void Shard::set_cluster_map(rpc::SharedClusterMap cluster_map) {
  shared_.disks.follow_cluster_map(*cluster_map, identity_.endpoint.server);
  const std::vector<ServerId> known_removals = list_removed_servers(cluster_map_);
  map_publisher_.publish_map(*cluster_map);
  record_server_removals(known_removals);
  if (transfer_loop_) transfer_loop_->set_cluster_map(cluster_map);
  if (cluster_map->version() > router_.get_cluster_map()->version()) {
    router_.set_cluster_map(std::move(cluster_map));
  }
  replica_manager_.follow_cluster_map();
}

// From now on, a removed server renews no lease with this one unless it has learned of its removal.
void Shard::record_server_removals(const std::vector<ServerId>& known_removals) {
  if (!std::ranges::includes(known_removals, list_removed_servers(cluster_map_)))
    removed_server_lease_end_time_ = loop_.get_monotonic_time() + control::kTrustLeaseDuration;
}

std::vector<rpc::RequestRecorder*> Shard::list_recorders() {
  std::vector recorders{&rpc_server_.get_recorder()};
  if (transfer_loop_) recorders.push_back(&transfer_loop_->get_recorder());
  return recorders;
}

proto::ShardStatus Shard::get_status() const {
  proto::ShardStatus status;
  status.set_shard_count(identity_.shard_count);
  status.set_start_id(start_id_);
  status.set_feature_version(feature_version_);
  status.set_process_cpu_microseconds(runtime_.get_cpu_time() / std::chrono::microseconds(1));
  status.set_is_recovering(shared_.disk_state.is_old());
  *status.mutable_disk_space() = runtime_.get_disk_space();
  disk_maintenance_.fill_status(status);
  if (replicas_.is_on_shard(kFirstChunkGroup))
    status.set_inventory_id(fragments_.get_inventory_id());
  status.set_last_recovery_term(runtime_.backup.last_recovery_term());
  *status.mutable_backup_history_ids() = runtime_.backup.history_ids();
  *status.mutable_history() = cluster_map_.history();
  status.set_awaits_map_confirmation(needs_confirmation(*router_.get_cluster_map()));
  status.set_map_version(cluster_map_.version());
  status.set_loop_delay_percent(replicas_.get_loop_monitor().get_lasting_delay_percent());
  status.set_is_disk_stalled(replicas_.get_disk_monitor().is_stalled());
  status.set_has_store_corruption(has_latent_corruption());
  for (const ServerId peer : rpc_server_.list_removed_peers()) {
    status.add_connected_removed_servers(to_underlying(peer));
  }
  for (proto::ReplicaStatus& replica : replicas_.get_replica_statuses()) {
    replica.set_request_count(dispatcher_.get_request_count(GroupId{replica.group()}));
    if (const auto partition = partitions_.find(GroupId{replica.group()});
        partition != partitions_.end()) {
      replica.set_object_count(partition->second->get_object_count());
      partition->second->fill_snapshot_status(replica);
    }
    if (const auto group = chunk_groups_.find(GroupId{replica.group()});
        group != chunk_groups_.end()) {
      group->second->fill_status(replica);
    }
    *status.add_replicas() = std::move(replica);
  }

  std::map<std::string, std::uint64_t> counters = {
      {"requests", request_count_ - relay_.get_relayed_count()},
      {"requests_relayed", relay_.get_relayed_count()},
      {"heartbeats", heartbeats_.get_heartbeat_count()},
      {"requests_forwarded", dispatcher_.get_forwarded_count()}};
  if (duplicating_caller_) {
    counters["duplicates_executed"] = duplicating_caller_->get_executed_count();
  }
  if (identity_.endpoint.shard == 0) counters["log_syncs"] = shared_.log.get_sync_count();
  counters.merge(replicas_.get_counters().to_map());
  counters.merge(replicas_.get_shard_store().get_counters());
  counters.merge(metadata_->get_counters());
  counters.merge(relay_service_.get_counters());
  counters.merge(chunk_context_.counters.to_map());
  status.mutable_counters()->insert(counters.begin(), counters.end());
  return status;
}

storage::GroupStore& Shard::get_store(GroupId group) {
  replication::GroupReplica* replica = replicas_.find_replica(group);
  check(replica != nullptr, "the shard has a replica of the group");
  return replica->get_store();
}

}  // namespace tetherfs::server
