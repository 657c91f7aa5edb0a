// The life cycle of a GroupPlacement. The control group makes these changes, each in a new version
// of the map; group leaders and servers follow.
//
//   start_move, any number of times -> is_move_complete -> finish_move
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

// Returns the placement of a new group. It starts to serve once a majority of `servers` has the
// map.
[[nodiscard]] proto::GroupPlacement make_placement(GroupId group,
                                                   std::span<const std::uint32_t> servers,
                                                   Term recovery_term = 0);

// Makes `move` the pending move, in place of any other. Its version is that of the new map, its
// remove_server is 0 or in `servers`, and its add_server is 0 or not in `servers`.
void start_move(proto::GroupPlacement& placement, const proto::GroupMove& move);

// True if `membership` is the result of the pending move.
[[nodiscard]] bool fulfills_move(const proto::GroupPlacement& placement,
                                 const proto::Membership& membership);

// True if `status`, from any replica of the group and of any age, proves the pending move complete.
[[nodiscard]] bool is_move_complete(const proto::GroupPlacement& placement,
                                    const proto::ReplicaStatus& status);

// Lets servers delete the replicas that left. Requires is_move_complete for this very move, so a
// command that calls it must name the move's version.
void finish_move(proto::GroupPlacement& placement);

// Reduces the placement to the members of `membership`, which a forced recovery has committed, and
// starts a move that promotes its learners. `map_version` is that of the new map.
void follow_forced_recovery(proto::GroupPlacement& placement, const proto::Membership& membership,
                            std::uint64_t map_version);

// Returns `servers` as finish_move would leave it: the added server has the removed one's position.
[[nodiscard]] std::vector<std::uint32_t> get_target_servers(const proto::GroupPlacement& placement);

// Returns the id of the replica that `server` has to host, if any.
[[nodiscard]] std::optional<ReplicaId> find_replica_id(const proto::GroupPlacement& placement,
                                                       ServerId server);

// Returns the replica id of `server`, which is a member.
[[nodiscard]] ReplicaId get_replica_id(const proto::Membership& membership, ServerId server);

}  // namespace tetherfs::protocol
