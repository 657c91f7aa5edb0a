#include "replication/replica_manager.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/corruption.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "protocol/cluster_map.h"
#include "protocol/conversions.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "replication/log/stored_log.h"
#include "runtime/future.h"
#include "runtime/timer.h"

namespace tetherfs::replication {

ReplicaManager::ReplicaManager(ReplicaHost& host, ReplicaOwner& owner,
                               const proto::ClusterMap& cluster_map)
    : host_(host), owner_(owner), cluster_map_(cluster_map) {
  storage::WriteAheadLog& log = host_.get_context().log;
  for (const GroupId group : log.list_recovered_groups()) {
    if (!host_.is_on_shard(group)) continue;
    const ReplicaId id = decode_replica_id(log.get_recovered_hard_state(group));
    // The replica would be deleted although the group may depend on it.
    if (id > cluster_map_.version() || protocol::find_group(cluster_map_, group) == nullptr) {
      report_corruption(
          fmt::format("the replica of group {} is newer than the stored cluster map, version {}",
                      to_underlying(group), cluster_map_.version()));
    }
    groups_[group].stored_id = id;
  }
  follow_cluster_map();
  if (host_.get_context().is_disk_old) divergence_checks_.spawn(erase_diverged_replicas());
}

void ReplicaManager::follow_cluster_map() {
  host_.get_context().links.set_history(cluster_map_.history());
  host_.get_context().links.set_feature_version(
      std::max(cluster_map_.feature_version(), protocol::kMinFeatureVersion));
  // A forced recovery of the control group can lose groups, and later groups get their numbers.
  std::vector<GroupId> lost_groups;
  for (const auto& [group, state] : groups_) {
    if (!is_in_map(group)) lost_groups.push_back(group);
  }
  for (const GroupId group : lost_groups) follow_placement(group);
  for (const proto::GroupPlacement* placement : protocol::list_groups(cluster_map_)) {
    const GroupId group{placement->group()};
    if (host_.is_on_shard(group)) follow_placement(group);
  }
}

bool ReplicaManager::has_unlisted_replica(GroupId group) const {
  return host_.find_replica(group) != nullptr && !find_placed_id(group);
}

Task<void> ReplicaManager::finish_recovery() {
  ShardContext& shard = host_.get_context();
  retains_replicas_ = false;
  follow_cluster_map();
  // The hard state of a replica whose deletion was unfinished may have been lost with the log.
  for (const proto::GroupPlacement& placement : cluster_map_.chunk_groups()) {
    const GroupId group{placement.group()};
    if (host_.is_on_shard(group) && groups_.try_emplace(group).second) {
      changes_.spawn(replace_replica(group, std::nullopt));
    }
  }
  while (changes_.get_task_count() > 0) {
    co_await runtime::sleep_for(shard.loop, shard.options.tick_interval);
  }
  shard.is_disk_old = false;
  while (has_recovering_replica()) {
    co_await runtime::sleep_for(shard.loop, shard.options.tick_interval);
  }
  divergence_checks_.cancel_all();
  const storage::LogBatch empty_batch;
  co_await write_log_batch(empty_batch);
}

bool ReplicaManager::has_recovering_replica() {
  return std::ranges::any_of(groups_, [&](const auto& group) {
    const GroupReplica* replica = host_.find_replica(group.first);
    return group.second.is_erased || (replica != nullptr && replica->is_recovering());
  });
}

// The disk stays marked as old until each erased replica has recovered, so a crash loses no vote.
Task<void> ReplicaManager::erase_diverged_replicas() {
  ShardContext& shard = host_.get_context();
  while (!is_planted(PlantedBug::kNoDivergedRebuild)) {
    co_await runtime::sleep_for(shard.loop, shard.options.tick_interval);
    for (auto& [group, state] : groups_) {
      const GroupReplica* replica = host_.find_replica(group);
      if (replica == nullptr || !replica->is_recovering() || !replica->has_diverged()) continue;
      hit_probe<"recovery.diverged_replica_erased">();
      spdlog::warn(
          "erasing the replica of group {}: it has committed entries of a discarded history",
          to_underlying(group));
      state.is_erased = true;
      changes_.spawn(replace_replica(group, state.stored_id));
    }
  }
}

// Completes when `batch` and all earlier batches are durable.
Task<void> ReplicaManager::write_log_batch(const storage::LogBatch& batch) {
  ShardContext& shard = host_.get_context();
  const runtime::Promise<std::monostate> durable(shard.loop);
  shard.log.write_batch(batch, shard.loop, [durable] { durable.set_value({}); });
  co_await durable.get_future();
}

void ReplicaManager::follow_placement(GroupId group) {
  std::optional<ReplicaId> placed_id = find_placed_id(group);
  GroupState& state = groups_[group];
  if (state.is_changing) return;
  if (!placed_id && retains_replicas_ && is_in_map(group)) placed_id = state.stored_id;
  if (placed_id && state.stored_id && can_inherit_data(group)) state.stored_id = placed_id;
  // An initial member has no predecessor, and its id is that of an empty hard state.
  if (placed_id == 0 && !state.stored_id) state.stored_id = 0;

  if (state.stored_id != placed_id) {
    changes_.spawn(replace_replica(group, placed_id));
  } else if (placed_id) {
    host_.place_replica(make_placement(group));
    state.is_erased = false;
  } else {
    groups_.erase(group);
  }
}

// The predecessor of a rebuilt replica may have diverged.
bool ReplicaManager::can_inherit_data(GroupId group) const {
  const GroupReplica* replica = host_.find_replica(group);
  return retains_replicas_ && (replica == nullptr || replica->is_comparing_logs()) &&
         protocol::find_group(cluster_map_, group)->divergence().replica_count() == 0;
}

bool ReplicaManager::is_in_map(GroupId group) const {
  return protocol::find_group(cluster_map_, group) != nullptr;
}

std::optional<ReplicaId> ReplicaManager::find_placed_id(GroupId group) const {
  if (!is_in_map(group)) return std::nullopt;
  return protocol::find_replica_id(*protocol::find_group(cluster_map_, group),
                                   host_.get_context().server);
}

ReplicaPlacement ReplicaManager::make_placement(GroupId group) const {
  ReplicaPlacement placement{
      .group = *protocol::find_group(cluster_map_, group),
      .map_version = cluster_map_.version(),
      .format_time = protocol::decode_time(cluster_map_.parameters().format_time()),
      .are_leases_enabled = protocol::are_leases_enabled(cluster_map_),
      .is_erased = groups_.at(group).is_erased};
  if (!find_placed_id(group)) {
    placement.is_retained = true;
    proto::ReplicaIdentity& replica = *placement.group.add_replicas();
    replica.set_server(to_underlying(host_.get_context().server));
    replica.set_replica_id(groups_.at(group).stored_id.value());
  }
  for (const proto::ReplicaIdentity& replica : placement.group.replicas()) {
    const ServerId server{replica.server()};
    if (!protocol::is_active(cluster_map_, server)) placement.inactive_servers.push_back(server);
  }
  return placement;
}

// Leaves no entry, and a hard state only if there is an `id`.
Task<void> ReplicaManager::reset_log(GroupId group, std::optional<ReplicaId> id) {
  storage::LogBatch batch;
  batch.remove_group(group);
  if (id) batch.set_hard_state(group, {.extra = encode_replica_id(*id)});
  co_await write_log_batch(batch);
}

Task<void> ReplicaManager::replace_replica(GroupId group, std::optional<ReplicaId> successor) {
  ShardContext& shard = host_.get_context();
  GroupState& state = groups_.at(group);
  state.is_changing = true;
  if (const std::unique_ptr<GroupReplica> replica = host_.close_replica(group)) {
    co_await owner_.release_state_machine(group);
  }
  std::ignore = shard.log.take_recovered_log(group);
  // The files may be the last copies, so a successor keeps them.
  if (!successor && is_in_map(group)) owner_.release_files(group);
  if (state.stored_id) co_await reset_log(group, state.stored_id);
  co_await storage::GroupStore::erase_group(shard.store, group, state.stored_id.has_value());
  co_await reset_log(group, successor);

  if (state.stored_id) {
    hit_probe<"replication.replica_deleted">();
    if (successor) hit_probe<"replication.replica_replaced_on_same_server">();
    ++shard.counters.replicas_deleted;
    spdlog::info("deleted the replica of group {}", to_underlying(group));
  }
  state = {.stored_id = successor, .is_erased = state.is_erased};
  follow_placement(group);
}

}  // namespace tetherfs::replication
