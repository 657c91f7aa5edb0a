#pragma once

#include "metadata/shard_context.h"

namespace tetherfs::metadata {

// Returns for each object a path that named it at one instant during the call. Collects the parent
// links repeatedly until two successive collections agree on each object's chain.
Task<Result<proto::ResolvePathsReply>> resolve_paths(ShardContext& shard,
                                                     const proto::ResolvePathsRequest& request,
                                                     const proto::KeyScope& scope);

}  // namespace tetherfs::metadata
