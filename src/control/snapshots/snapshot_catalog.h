#pragma once

#include <string>
#include <string_view>

#include "protocol/cluster.pb.h"
#include "protocol/tree_snapshot.pb.h"

namespace tetherfs::control {

// With its id, the name of a snapshot that the catalog lacks.
inline constexpr std::string_view kUnlistedSnapshotPrefix = "unlisted-";

[[nodiscard]] proto::TreeSnapshotReply make_refusal(std::string reason, bool is_transient = false);

// Returns a reply with a refusal unless an attempt to create the snapshot `name` may start now.
[[nodiscard]] proto::TreeSnapshotReply check_creation(const proto::TreeSnapshotCatalog& catalog,
                                                      const proto::ClusterMap& map,
                                                      std::string_view name);

// Returns an unused name for the next snapshot of `schedule`.
[[nodiscard]] std::string make_scheduled_name(const proto::TreeSnapshotCatalog& catalog,
                                              const proto::TreeSnapshotSchedule& schedule);

// Applies `command` to `catalog`. The reply has only a refusal, if any. Deterministic.
[[nodiscard]] proto::TreeSnapshotReply apply_snapshot_command(
    const proto::TreeSnapshotCommand& command, const proto::ClusterMap& map,
    proto::TreeSnapshotCatalog& catalog);

// For a forced recovery of the control group. A lost entry may have made a pending snapshot ready,
// so it must not be deleted as a failed attempt. It becomes unlisted.
void forget_pending_snapshots(proto::TreeSnapshotCatalog& catalog);

}  // namespace tetherfs::control
