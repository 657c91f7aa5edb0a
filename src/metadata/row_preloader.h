// Finds the rows that a request or a command will read, so that cache misses are served off the
// event loop. Nothing depends on it for correctness: a row that is not found here is read with a
// blocking call.
#pragma once

#include "metadata/state/partition_state.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::metadata {

// Each returns true if those rows are cached. Otherwise it has queued reads. Call it again after
// RowStore::wait_for_prefetches, because a row can name further ones.
[[nodiscard]] bool preload_rows(const PartitionState& state, const proto::Request& request);
[[nodiscard]] bool preload_rows(const PartitionState& state,
                                const proto::PartitionCommand& command);

}  // namespace tetherfs::metadata
