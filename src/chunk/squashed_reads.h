#pragma once

#include <set>

#include "chunk/catalog.h"
#include "chunk/shard_context.h"
#include "replication/replica.h"

namespace tetherfs::chunk {

// Keeps root-squashed keys, which can guess chunk ids, from the chunks of files that only root may
// read. Their holders can act as any other user, so no other file needs a check.
class SquashedReadGuard {
 public:
  // The references must outlive the guard.
  SquashedReadGuard(ShardContext& shard, replication::Replica& replica, const Catalog& catalog)
      : shard_(shard), replica_(replica), catalog_(catalog) {}

  // A refusal is Error::kChunkExpired, after which clients of every release read the file's extents
  // again and get the partition's error. Error::kOverloaded means that the answer is not known yet.
  Task<Result<void>> authorize_read(ChunkKey key);

 private:
  ShardContext& shard_;
  replication::Replica& replica_;
  const Catalog& catalog_;
  // A chunk is immutable, so a later read discloses nothing that the first could not.
  std::set<ChunkKey> readable_chunks_;
};

}  // namespace tetherfs::chunk
