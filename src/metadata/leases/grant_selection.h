#pragma once

#include "metadata/leases/change_tracker.h"
#include "metadata/shard_context.h"
#include "metadata/state/partition_state.h"

namespace tetherfs::metadata {

// Adds to response.lease.grants the current value of each item that the successful `request` has
// read or changed and that may be granted. The state must be that from which a query was answered.
// For a revalidation, those are the listed items.
void select_grants(ShardContext& shard, const PartitionState& state, const PendingCommits& commits,
                   const ChangeTracker& changes, const proto::Request& request,
                   proto::Response& response);

// For a replica that does not lead. select_grants adds these to response.sealed_grants too.
void select_sealed_grants(ShardContext& shard, const PartitionState& state,
                          const proto::Request& request, proto::Response& response);

}  // namespace tetherfs::metadata
