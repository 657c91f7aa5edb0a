#pragma once

#include "metadata/small_arena.h"
#include "protocol/namespace.pb.h"

namespace tetherfs::metadata {

// Returns `mutation` without the fields of a newer client, which replicas of different releases
// would apply differently. The result is `mutation` itself or is owned by `arena`.
[[nodiscard]] const proto::Mutation& keep_known_fields(const proto::Mutation& mutation,
                                                       SmallArena& arena);

}  // namespace tetherfs::metadata
