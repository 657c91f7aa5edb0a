#pragma once

#include "protocol/features.h"

namespace tetherfs::protocol {

// Returns the setting of `tetherfs configure --acls`. Servers enforce existing ACLs either way.
[[nodiscard]] inline bool are_acls_enabled(const proto::ClusterMap& map) {
  return !map.has_are_acls_enabled() || map.are_acls_enabled();
}

}  // namespace tetherfs::protocol
