#pragma once

#include <cstdint>
#include <optional>

#include "control/membership_change.h"
#include "control/observation.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::control {

// Merges the data disks that each reachable server reports into its ServerInfo, and drops those
// that it has stored as removed.
void follow_disks(proto::ClusterMap& map, const ClusterObservation& observation);

// Makes the server stop using the disk. Refused if the disk is in use and some chunk group of its
// server has no other replica with every chunk, or a stripe may need its fragment.
[[nodiscard]] std::optional<Refusal> fail_disk(proto::ClusterMap& map,
                                               const ClusterObservation& observation,
                                               std::uint64_t disk_id);

// Makes the server move the files of the disk to its other disks, or forget a failed disk. Refused
// if the files cannot be read, or do not fit.
[[nodiscard]] std::optional<Refusal> remove_disk(proto::ClusterMap& map,
                                                 const ClusterObservation& observation,
                                                 std::uint64_t disk_id);

}  // namespace tetherfs::control
