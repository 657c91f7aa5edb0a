#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "protocol/tree_snapshot.pb.h"

namespace tetherfs::protocol {

inline constexpr std::size_t kMaxTreeSnapshotCount = 64;
inline constexpr std::size_t kMaxTreeSnapshotNameBytes = 128;
// The objects of a ReadSnapshotObjectsRequest, and the numbers in a page of changed objects.
inline constexpr std::size_t kMaxSnapshotObjectBatch = 128;
inline constexpr std::uint32_t kTreeSnapshotSlotCount = 256;
inline constexpr std::chrono::milliseconds kMinTreeSnapshotInterval = std::chrono::seconds(1);
inline constexpr std::chrono::milliseconds kMaxTreeSnapshotInterval = std::chrono::days(3650);

// Returns null unless `catalog` has a snapshot `name` that is not being deleted.
[[nodiscard]] inline const proto::TreeSnapshot* find_tree_snapshot(
    const proto::TreeSnapshotCatalog& catalog, std::string_view name) {
  const auto snapshot = std::ranges::find_if(catalog.snapshots(), [&](const auto& item) {
    return item.name() == name && item.state() != proto::TreeSnapshot::DELETING;
  });
  return snapshot == catalog.snapshots().end() ? nullptr : &*snapshot;
}

// Returns null unless `catalog` has the snapshot `id`, in any state.
[[nodiscard]] inline const proto::TreeSnapshot* find_tree_snapshot(
    const proto::TreeSnapshotCatalog& catalog, std::uint64_t id) {
  const auto snapshot = std::ranges::find(catalog.snapshots(), id, &proto::TreeSnapshot::id);
  return snapshot == catalog.snapshots().end() ? nullptr : &*snapshot;
}

}  // namespace tetherfs::protocol
