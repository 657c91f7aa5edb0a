#pragma once

#include <optional>
#include <string>

#include "control/observation.h"
#include "protocol/membership.pb.h"

namespace tetherfs::control {

struct Refusal {
  std::string reason;
  bool is_transient = false;  // It depends on the observation, not only on the map.
};

// Applies the untrusted `request` to `map`, or leaves `map` unchanged and returns why.
[[nodiscard]] std::optional<Refusal> apply_membership_change(
    proto::ClusterMap& map, const ClusterObservation& observation,
    const proto::MembershipRequest& request);

// Returns the name of `group` in messages, such as "partition 3".
[[nodiscard]] std::string describe_group(std::uint32_t group);

}  // namespace tetherfs::control
