#pragma once

#include <span>

#include "chunk/catalog.h"
#include "chunk/shard_context.h"

namespace tetherfs::chunk {

// Fences the listed chunks `keys` in the partitions of their owners, so that no slow writer can
// still commit one. Returns a command that confirms those that are referenced and deletes the
// others. It omits the chunks whose partition did not answer.
Task<proto::ChunkCommand> fence_chunks(ShardContext& shard, GroupId group, const Catalog& catalog,
                                       std::span<const ChunkKey> keys);

}  // namespace tetherfs::chunk
