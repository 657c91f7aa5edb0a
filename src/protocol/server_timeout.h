#pragma once

#include <chrono>

#include "protocol/cluster.pb.h"

namespace tetherfs::protocol {

// Returns for how long `server` must be unreachable before its data is rebuilt elsewhere.
[[nodiscard]] inline std::chrono::seconds get_lost_server_timeout(const proto::ClusterMap& map,
                                                                  const proto::ServerInfo& server) {
  // A drain announces maintenance, after which the server is expected back with its data.
  constexpr int kDrainedTimeoutFactor = 10;
  return std::chrono::seconds(map.policy().lost_server_seconds()) *
         (server.state() == proto::ServerInfo::DRAINED ? kDrainedTimeoutFactor : 1);
}

}  // namespace tetherfs::protocol
