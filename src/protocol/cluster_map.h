#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

inline constexpr std::chrono::seconds kDefaultLockLeasePeriod{15};

// Returns null if `map` has no such group.
[[nodiscard]] const proto::GroupPlacement* find_group(const proto::ClusterMap& map, GroupId group);
[[nodiscard]] proto::GroupPlacement* find_group(proto::ClusterMap& map, GroupId group);

// Returns null if `map` has no such server.
[[nodiscard]] const proto::ServerInfo* find_server(const proto::ClusterMap& map, ServerId server);
[[nodiscard]] proto::ServerInfo* find_server(proto::ClusterMap& map, ServerId server);

[[nodiscard]] bool is_server_removed(const proto::ClusterMap& map, ServerId server);

// Returns every group in ascending order: the partitions, the control group, the chunk groups.
[[nodiscard]] std::vector<const proto::GroupPlacement*> list_groups(const proto::ClusterMap& map);

// True if `servers` has a majority of some group's voters, before or after its pending move.
[[nodiscard]] bool has_majority_of_any_group(const proto::ClusterMap& map,
                                             const std::set<std::uint32_t>& servers);

// True if `other` has a group that `map` lacks. For a later map, that takes a forced recovery.
[[nodiscard]] bool lacks_groups_of(const proto::ClusterMap& map, const proto::ClusterMap& other);

// Returns the highest recovery_term of any group, or 0 if there was no forced recovery.
[[nodiscard]] Term get_last_recovery_term(const proto::ClusterMap& map);

// True also for a server that a pending move adds or removes.
[[nodiscard]] bool has_replica_on(const proto::GroupPlacement& group, ServerId server);

// False if `map` does not list `server`, or lists it in another state.
[[nodiscard]] bool is_active(const proto::ClusterMap& map, ServerId server);

// True if `server` is active and has a replica of `group`.
[[nodiscard]] bool is_likely_leader(const proto::ClusterMap& map, GroupId group, ServerId server);

// Returns the hosts of the replicas of `group` in the order in which to try them: the active
// servers first, and otherwise in the order of preference for leadership.
[[nodiscard]] std::vector<ServerId> list_hosts(const proto::ClusterMap& map,
                                               const proto::GroupPlacement& group);

// Returns the host after `server` in list_hosts, or the first one if there is none.
[[nodiscard]] ServerId get_next_host(const proto::ClusterMap& map,
                                     const proto::GroupPlacement& group, ServerId server);

[[nodiscard]] std::chrono::milliseconds get_lock_lease_period(
    const proto::FileSystemParameters& parameters);

}  // namespace tetherfs::protocol
