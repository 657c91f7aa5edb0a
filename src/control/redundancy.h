#pragma once

#include <cstdint>
#include <optional>

#include "control/membership_change.h"
#include "control/observation.h"
#include "protocol/cluster.pb.h"

// Whether file data can do without a disk or a server. A copy or a fragment counts only if it is
// known to be readable now, and not if it is stalled, offline or unreported.
namespace tetherfs::control {

// Returns why a chunk or a stripe may be lost with a working disk of `server`.
[[nodiscard]] std::optional<Refusal> check_disk_failure(const proto::ClusterMap& map,
                                                        const ClusterObservation& observation,
                                                        std::uint32_t server);

// Returns why a stripe may be unreadable while the failure domain of `server` is down.
[[nodiscard]] std::optional<Refusal> check_stripe_availability(
    const proto::ClusterMap& map, const ClusterObservation& observation, std::uint32_t server);

// False if the server has no disk that can make a new chunk durable now.
[[nodiscard]] bool can_store_chunks(const ServerObservation& server);

}  // namespace tetherfs::control
