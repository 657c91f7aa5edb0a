#pragma once

#include <algorithm>

#include "base/ids.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::protocol {

// All clients that start at once need the root before any response could tell them that it is hot.
[[nodiscard]] constexpr bool is_always_hot(GroupId partition, int server_count) {
  constexpr int kMinLargeClusterSize = 10;
  return partition == kRootPartition && server_count >= kMinLargeClusterSize;
}

// Returns the relay that has the client's session for request.group(), or 0.
[[nodiscard]] inline ServerId find_relay(const proto::Request& request) {
  for (const proto::LeaseRequest& lease : request.leases()) {
    if (lease.partition() == request.group()) return ServerId{lease.relay()};
  }
  return {};
}

// Returns whether a relay sends `request` under its own session.
[[nodiscard]] inline bool is_from_relay(const proto::Request& request) {
  return std::ranges::any_of(request.leases(), &proto::LeaseRequest::is_relay);
}

}  // namespace tetherfs::protocol
