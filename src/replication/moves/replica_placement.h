#pragma once

#include <algorithm>
#include <cstdint>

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
  std::uint64_t map_version = 0;
  raft::ServerList inactive_servers;  // The hosts of the group's replicas that should not lead.
  Timestamp format_time;              // Of the file system, or zero if the map has none.
  bool are_leases_enabled = false;
  // The map does not list this replica, although `group` does. See ReplicaManager.
  bool is_retained = false;
  // The data of this replica was erased, so it opens in recovery.
  bool is_erased = false;
};

}  // namespace tetherfs::replication
