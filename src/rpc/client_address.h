#pragma once

#include "protocol/rpc.pb.h"
#include "rpc/notification.h"

namespace tetherfs::rpc {

// Returns where the notifications for the sender of `request` go.
[[nodiscard]] inline ClientAddress get_client_address(const proto::Request& request) {
  return {ServerId{request.forwarding_server()}, ConnectionId{request.connection_id()}};
}

}  // namespace tetherfs::rpc
