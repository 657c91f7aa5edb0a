#pragma once

#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// A map of feature version 2 can record disabled leases as the id 0, which no key has, in
// `policy.revoked_keys`. Removes that marker, and returns whether it was present.
bool remove_lease_marker(proto::TrustPolicy& policy);

}  // namespace tetherfs::control
