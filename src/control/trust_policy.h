#pragma once

#include <chrono>

#include "protocol/cluster.pb.h"
#include "tetherfs/result.h"

namespace tetherfs::control {

// These bound the size of the map, which every client fetches.
inline constexpr int kMaxAuthorityCount = 64;
inline constexpr int kMaxRevokedKeyCount = 16384;

// A server that is cut off serves clients for this long. See server/trust_lease.h.
inline constexpr std::chrono::seconds kTrustLeaseDuration(40);
// In the counters of a status response, while a removed server may still have its trust lease: the
// remaining time.
inline constexpr const char* kRemovedServerLeaseCounter = "removed_server_lease_milliseconds";

// Adds what is new in `addition` to the trust policy of `map`, and then raises its version. Changes
// nothing on an error: Error::kNoSpace above a limit, Error::kInvalidArgument for an oversized
// certificate. Deterministic and idempotent.
Result<void> add_trust_policy(const proto::TrustPolicy& addition, proto::ClusterMap& map);

}  // namespace tetherfs::control
