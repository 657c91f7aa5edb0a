#pragma once

#include "control/snapshots/snapshot_cut.h"

namespace tetherfs::control {

// Returns what every client may know: the ready snapshots of `catalog`.
[[nodiscard]] proto::TreeSnapshotReply list_ready_snapshots(
    const proto::TreeSnapshotCatalog& catalog);

// Returns `catalog` with the usage and the damage that the partitions have reported in `statuses`,
// and with the snapshots that only they have. `earlier_catalog` is from before those requests.
[[nodiscard]] proto::TreeSnapshotReply list_all_snapshots(
    const proto::TreeSnapshotCatalog& earlier_catalog, const PartitionEpochs::Replies& statuses,
    const proto::TreeSnapshotCatalog& catalog);

}  // namespace tetherfs::control
