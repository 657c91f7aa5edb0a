#pragma once

#include <cstdint>
#include <optional>

#include "control/membership_change.h"
#include "control/observation.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Refused if the code is invalid, or if the servers cannot hold it.
[[nodiscard]] std::optional<Refusal> change_coding_policy(proto::ClusterMap& map,
                                                          const proto::CodingPolicyChange& change);

// Returns why the permanent servers of `map` cannot hold a code that is in use.
[[nodiscard]] std::optional<Refusal> check_code_capacity(const proto::ClusterMap& map,
                                                         const ClusterObservation& observation);

// False if no group has a stripe, and none is being made.
[[nodiscard]] bool may_have_stripes(const proto::ClusterMap& map,
                                    const ClusterObservation& observation);

// True unless each leader has reported that `server`, which is not active, has no fragment and gets
// none. The reports must be from `min_map_version` or later.
[[nodiscard]] bool may_hold_fragments(const proto::ClusterMap& map,
                                      const ClusterObservation& observation, std::uint32_t server,
                                      std::uint64_t min_map_version);

}  // namespace tetherfs::control
