#pragma once

#include "client/data/file_table.h"
#include "client/session.h"

namespace tetherfs::client {

// Fails with Error::kWriterRevoked if another client has last truncated `root`, or a file below it,
// to zero after `time`. It reads at most 65,536 entries, and skips what the caller may not list or
// write.
Task<Result<void>> check_truncations(Session& session, FileTable& files, const Call& call,
                                     ObjectId root, Timestamp time);

}  // namespace tetherfs::client
