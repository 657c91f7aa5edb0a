#include "control/cluster_monitor.h"

#include <chrono>
#include <utility>

#include "protocol/cluster_map.h"
#include "protocol/group_placement.h"

namespace tetherfs::control {

const ClusterObservation& ClusterMonitor::record_poll(const ClusterHealth& health,
                                                      runtime::MonotonicTime now) {
  const runtime::Duration elapsed = now - std::exchange(last_poll_time_, now).value_or(now);
  observation_.map_version = health.map ? health.map->version() : 0;
  for (const ServerHealth& server : health.servers) record_server(server, elapsed);
  for (const GroupHealth& group : health.groups) record_group(group, now, elapsed);
  return observation_;
}

void ClusterMonitor::record_server(const ServerHealth& health, runtime::Duration elapsed) {
  const auto [entry, is_new] = observation_.servers.try_emplace(health.info.id());
  ServerObservation& server = entry->second;
  const bool is_reachable = !health.error && !health.follows_other_history;
  const bool is_unchanged = !is_new && server.is_reachable == is_reachable;
  server.duration = is_unchanged ? server.duration + elapsed : runtime::Duration::zero();
  server.is_reachable = is_reachable;
  if (!is_reachable) return;
  server.start_id = health.status.start_id();
  server.feature_version = health.status.feature_version();
  server.is_recovering = health.status.is_recovering();
  if (health.status.is_disk_stalled()) {
    server.stall_duration =
        server.stall_duration ? *server.stall_duration + elapsed : runtime::Duration::zero();
  } else {
    server.stall_duration.reset();
  }
  const proto::Space& space = health.status.disk_space();
  server.available_bytes =
      space.total_bytes() == 0 ? std::nullopt : std::optional(space.available_bytes());
  if (const proto::Space& chunk_space = health.get_chunk_space(); chunk_space.total_bytes() > 0) {
    server.available_chunk_bytes = chunk_space.available_bytes();
    server.chunk_capacity_bytes = chunk_space.total_bytes();
  }
  server.disks.assign(health.status.disks().begin(), health.status.disks().end());
  server.map_version = health.status.map_version();
  server.mapped_failed_disks.clear();
  for (const proto::DiskRecord& disk : health.info.disks()) {
    if (disk.state() >= proto::DiskRecord::FAILED) server.mapped_failed_disks.push_back(disk.id());
  }
}

void ClusterMonitor::record_group(const GroupHealth& health, runtime::MonotonicTime now,
                                  runtime::Duration elapsed) {
  const proto::GroupPlacement& placement = health.placement;
  GroupObservation& group = observation_.groups[placement.group()];
  GroupHistory& history = histories_[placement.group()];
  const std::uint32_t old_preferred_leader =
      std::exchange(history.preferred_leader, placement.servers(0));
  // A move that replaced the preferred leader was no decision about load.
  if (old_preferred_leader != placement.servers(0) &&
      protocol::has_replica_on(placement, ServerId{old_preferred_leader})) {
    history.next_leader_change_time = now + options_.leader_change_interval;
  }
  group.has_recent_leader_change = now < history.next_leader_change_time;

  group.voters.clear();
  group.forced_membership.reset();
  group.coding.reset();
  group.caught_up_servers = health.caught_up_servers;
  group.in_sync_servers = health.in_sync_servers;
  group.missing_chunks = health.missing_chunks;
  group.digests = health.digests;
  const std::uint32_t old_leader =
      std::exchange(group.leader, health.leader ? health.leader->leader() : 0);
  if (!health.leader) return;
  const proto::ReplicaStatus& leader = *health.leader;
  group.voters.assign(leader.membership().voters().begin(), leader.membership().voters().end());
  group.stored_bytes = leader.stored_bytes();
  if (leader.has_coding()) group.coding = leader.coding();
  if (leader.membership().recovery_term() > placement.recovery_term())
    group.forced_membership = leader.membership();
  if (protocol::is_move_complete(placement, leader))
    group.completed_move_version = placement.move().version();

  const std::uint64_t old_count = std::exchange(history.request_count, leader.request_count());
  if (old_leader != group.leader || old_count > history.request_count) return;
  using Seconds = std::chrono::duration<double>;
  const double window_seconds = Seconds(options_.request_rate_window).count();
  group.requests_per_second = (group.requests_per_second * window_seconds +
                               static_cast<double>(history.request_count - old_count)) /
                              (window_seconds + Seconds(elapsed).count());
}

}  // namespace tetherfs::control
