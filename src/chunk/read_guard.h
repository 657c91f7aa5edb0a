#pragma once

#include <cstdint>
#include <set>
#include <tuple>
#include <vector>

#include "chunk/catalog.h"
#include "chunk/shard_context.h"
#include "replication/replica.h"

namespace tetherfs::chunk {

// Chunk ids can be guessed. This keeps a key from the chunks of files outside its projects and, if
// it squashes root, of files that only root may read. Its holder can act as any other user, so no
// other file needs a check. A read of a snapshot is judged by the file as that snapshot shows it.
class ReadGuard {
 public:
  // The references must outlive the guard.
  ReadGuard(ShardContext& shard, replication::Replica& replica, const Catalog& catalog)
      : shard_(shard), replica_(replica), catalog_(catalog) {}

  // A refusal is Error::kChunkExpired, after which clients of every release read the file's extents
  // again and get the partition's error. Error::kOverloaded means that the answer is not known yet.
  Task<Result<void>> authorize_read(const proto::ReadChunkRequest& range,
                                    const proto::KeyScope& scope);

 private:
  // The chunk, the snapshot, whether the key squashes root, and its projects.
  using Authorization = std::tuple<ChunkKey, std::uint64_t, bool, std::vector<std::uint64_t>>;

  ShardContext& shard_;
  replication::Replica& replica_;
  const Catalog& catalog_;
  std::set<Authorization> authorizations_;
  runtime::MonotonicTime expiry_time_;  // Of all `authorizations_`.
};

}  // namespace tetherfs::chunk
