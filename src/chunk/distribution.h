#pragma once

#include <vector>

#include "chunk/local_files.h"
#include "chunk/memory_budget.h"
#include "chunk/shard_context.h"
#include "protocol/raft.pb.h"
#include "runtime/future.h"

namespace tetherfs::chunk {

using HoldersPromise = runtime::Promise<Result<std::vector<ServerId>>>;

// Stores `chunk` on all members in parallel, and holds `reservation` while it needs the bytes.
//
// Fulfills `holders` as soon as the chunk is durable on a majority of the voters. Otherwise the
// result is Error::kNoSpace if full disks alone rule out a majority, and Error::kUnavailable if
// not.
Task<void> distribute_chunk(ShardContext& shard, LocalFiles& files, proto::Membership membership,
                            proto::StoreChunkRequest chunk, MemoryBudget::Reservation reservation,
                            HoldersPromise holders);

}  // namespace tetherfs::chunk
