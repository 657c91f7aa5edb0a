#pragma once

#include <memory>
#include <vector>

#include "chunk/files/local_files.h"
#include "chunk/shard_context.h"
#include "protocol/raft.pb.h"
#include "runtime/future.h"

namespace tetherfs::chunk {

using HoldersPromise = runtime::Promise<Result<std::vector<ServerId>>>;

// Stores `chunk` on all members in parallel, and holds `permit` while it needs the bytes.
//
// Fulfills `holders` as soon as the chunk is durable on a majority of the voters, and every voter
// that was full has answered or timed out. The result is Error::kNoSpace if a voter has no space,
// and Error::kUnavailable if there is no majority for another reason.
Task<void> distribute_chunk(ShardContext& shard, LocalFiles& files, proto::Membership membership,
                            proto::StoreChunkRequest chunk,
                            std::unique_ptr<WriteAdmission::Permit> permit, HoldersPromise holders);

}  // namespace tetherfs::chunk
