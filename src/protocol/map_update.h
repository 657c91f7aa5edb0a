#pragma once

#include <cstdint>

#include "protocol/cluster.pb.h"
#include "tetherfs/result.h"

namespace tetherfs::protocol {

// Returns the update from `map` to `next`, which has a higher version and no fewer groups.
[[nodiscard]] proto::MapUpdate compute_map_update(const proto::ClusterMap& map,
                                                  proto::ClusterMap next);

// Returns Error::kInterrupted, with no effect, if `update` was made for another version of `map`,
// and Error::kInvalidArgument if it would leave a gap in the group numbers.
Result<void> apply_map_update(const proto::MapUpdate& update, proto::ClusterMap& map);

// Identifies `map` even if a rolled-back control group has issued its version twice.
[[nodiscard]] std::uint64_t compute_map_checksum(const proto::ClusterMap& map);

}  // namespace tetherfs::protocol
