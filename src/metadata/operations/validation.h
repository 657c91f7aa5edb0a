#pragma once

#include "base/ids.h"
#include "protocol/rpc.pb.h"
#include "tetherfs/result.h"

namespace tetherfs::metadata {

// Checks everything about an untrusted request to `partition` that does not depend on its state, so
// that no invalid request reaches the log.
Result<void> validate_request(const proto::Request& request, GroupId partition);

}  // namespace tetherfs::metadata
