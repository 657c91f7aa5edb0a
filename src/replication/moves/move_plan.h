// The steps that take a group from any membership to the target of its pending move.
#pragma once

#include <optional>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "protocol/raft.pb.h"

namespace tetherfs::replication {

// False if `placement` has no move, if `membership` fulfills it, or if `membership` already follows
// a later move.
[[nodiscard]] bool has_unfinished_move(const proto::GroupPlacement& placement,
                                       const proto::Membership& membership);

// The other functions require has_unfinished_move.

// Returns the membership that `leader` should propose after `current`, or nothing if it must wait.
// `is_ready` tells whether a member is reachable and caught up. Voters change only if a majority of
// the resulting voters is ready.
[[nodiscard]] std::optional<proto::Membership> plan_next_membership(
    const proto::GroupPlacement& placement, const proto::Membership& current, ServerId leader,
    absl::FunctionRef<bool(ServerId)> is_ready);

// True if the move removes `leader` and all of its replacements are voters.
[[nodiscard]] bool must_hand_over(const proto::GroupPlacement& placement,
                                  const proto::Membership& current, ServerId leader);

}  // namespace tetherfs::replication
