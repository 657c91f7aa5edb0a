#pragma once

#include "protocol/cluster.pb.h"

// Before Feature::kLeases is active, a server of release 0.1.0 may lead the control group, and
// drops ClusterMap.are_leases_disabled from the map. Until then the setting has a second copy in a
// field that every release keeps: the id 0, which no key has, in TrustPolicy.revoked_keys.
namespace tetherfs::control {

void set_leases_disabled(proto::ClusterMap& map, bool are_disabled);

// For a union of policies, because the second copy can be withdrawn, unlike a revocation.
void remove_lease_marker(proto::TrustPolicy& policy);

// Disables leases if either copy says so. Call it in the map update that raises the feature
// version.
void restore_lease_setting(proto::ClusterMap& map);

}  // namespace tetherfs::control
