#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "metadata/state/partition_state.h"
#include "protocol/tree_snapshot.pb.h"

// A partition's part of a comparison of two snapshots. Each function returns false if
// `may_prefetch` is set and it has queued reads. Call it again after RowStore::wait_for_prefetches.
namespace tetherfs::metadata {

// Reads only the cells of the epochs between the two snapshots, and their late steps. The indexes
// are those of their epochs, in any order. A merge of a deleted epoch between two pages hides no
// change, because its object numbers stay in that range of epochs. Without `old_index`, it lists
// all objects.
[[nodiscard]] bool list_changed_objects(const PartitionState& state,
                                        std::optional<std::size_t> old_index, std::size_t new_index,
                                        std::uint64_t first_number, bool may_prefetch,
                                        proto::ListChangedObjectsReply& reply);

// `index` is that of the epoch of request.snapshot.
[[nodiscard]] bool read_snapshot_objects(const PartitionState& state, std::size_t index,
                                         const proto::ReadSnapshotObjectsRequest& request,
                                         bool may_prefetch, proto::ReadSnapshotObjectsReply& reply);

}  // namespace tetherfs::metadata
