#pragma once

#include "metadata/shard_context.h"

namespace tetherfs::metadata {

// For the removal of a sealed tree with a key that is limited to projects. Fails with
// Error::kAccessDenied if the tree has the root of another project. Otherwise limits `mutation` to
// the checked directory. Nothing can be moved into a sealed tree, so the result stays true.
Task<Result<void>> check_inner_projects(ShardContext& shard, proto::Mutation& mutation);

// Returns whether `directory` or an ancestor within its sealed tree was removed.
Task<Result<bool>> is_in_removed_sealed_tree(ShardContext& shard, ObjectId directory);

}  // namespace tetherfs::metadata
