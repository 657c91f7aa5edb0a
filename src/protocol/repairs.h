#pragma once

#include "protocol/namespace.pb.h"

namespace tetherfs::protocol {

// Returns whether `mutation` is a step of the tree repair that needs Feature::kRepairExemptions and
// an admin's key. Users' policy does not limit these.
[[nodiscard]] inline bool is_exempt_repair(const proto::Mutation& mutation) {
  return mutation.create().is_repair() || mutation.rename().is_repair() || mutation.has_retag() ||
         mutation.repair_entry().is_dry_run();
}

}  // namespace tetherfs::protocol
