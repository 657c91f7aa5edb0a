#pragma once

#include <cstdint>
#include <memory>

#include "protocol/rpc.pb.h"

namespace tetherfs::server {

// A response of a partition's leader, as a relay passes it to its clients.
struct LeaderReply {
  // Its `lease` has only squashes_root and the grants that the relay has installed.
  proto::Response response;
  // See RelaySession::holds_grant.
  std::uint64_t install_number = 0;
  bool has_all_grants = false;  // The relay has ignored none.
};

using SharedReply = std::shared_ptr<const LeaderReply>;

}  // namespace tetherfs::server
