#include "control/map_validation.h"

#include <algorithm>

#include "protocol/cluster_map.h"
#include "protocol/map_consistency.h"
#include "raft/membership.h"
#include "raft/validation.h"

namespace tetherfs::control {
namespace {

bool has_valid_initial_membership(const proto::GroupPlacement* group) {
  proto::Membership membership;
  *membership.mutable_voters() = group->initial_servers();
  return raft::is_valid(membership) && group->initial_recovery_term() < raft::kMaxCounter / 2;
}

}  // namespace

bool is_map_valid(const proto::ClusterMap& map, const proto::FileSystemParameters& parameters) {
  return protocol::is_map_consistent(map) &&
         map.parameters().SerializeAsString() == parameters.SerializeAsString() &&
         std::ranges::all_of(protocol::list_groups(map), has_valid_initial_membership);
}

}  // namespace tetherfs::control
