#pragma once

#include "protocol/namespace.pb.h"

namespace tetherfs::protocol {

// Returns whether `mutation` is a step of the tree repair that users' policy does not limit. It
// needs Feature::kRepairExemptions and an admin's key.
[[nodiscard]] inline bool is_exempt_repair(const proto::Mutation& mutation) {
  return mutation.create().is_repair() || mutation.rename().is_repair() || mutation.has_retag();
}

}  // namespace tetherfs::protocol
