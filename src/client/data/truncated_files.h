#pragma once

#include "client/data/file_table.h"
#include "client/session.h"

namespace tetherfs::client {

// Fails with Error::kWriterRevoked if `root`, or a file below it, was truncated to zero by another
// client after `time`. It reads at most 65,536 entries, and skips what the caller may not list or
// write.
Task<Result<void>> check_truncations(Session& session, FileTable& files, const Call& call,
                                     ObjectId root, Timestamp time);

}  // namespace tetherfs::client
