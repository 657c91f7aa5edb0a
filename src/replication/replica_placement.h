#pragma once

#include <algorithm>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "raft/membership.h"

namespace tetherfs::replication {

// What the cluster map says about one group.
struct ReplicaPlacement {
  [[nodiscard]] bool is_active(ServerId server) const {
    return std::ranges::count(inactive_servers, server) == 0;
  }

  proto::GroupPlacement group;
  raft::ServerList inactive_servers;  // The hosts of the group's replicas that should not lead.
  Timestamp format_time;              // Of the file system, or zero if the map has none.
  bool are_leases_enabled = false;
};

}  // namespace tetherfs::replication
