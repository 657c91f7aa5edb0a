#pragma once

#include "metadata/shard_context.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// Returns whether `object` is sealed and its only name is in a sealed directory of this partition.
// Nothing about it then changes until the whole tree is removed.
[[nodiscard]] bool is_interior_object(const PartitionState& state, const Object& object);

// Answers a query from the applied state of any replica. Returns Error::kNotLeader unless it
// succeeds and reads only such objects. `request` has passed validate_request. Without
// `may_return_extents`, it also refuses reads of content, and prefetches none.
Task<Result<void>> serve_sealed_read(ShardContext& shard, const PartitionState& state,
                                     const proto::Request& request, bool may_return_extents,
                                     proto::Response& response);

}  // namespace tetherfs::metadata
