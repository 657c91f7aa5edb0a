#pragma once

#include "client/data/file_table.h"
#include "client/operations/mutations.h"

// Both operations also wait for the next commit of each other client that has buffered writes to an
// operand, and fail with Error::kWritesPending if it has made none for 10 s.
namespace tetherfs::client {

// Stores this client's writes to the files that the rename moves, or to all files if it moves a
// directory that has subdirectories or is changing, and then renames. Fails if a write to a moved
// file was lost, now or earlier. Starts again if another client has changed a moved entry
// meanwhile, unless `target` has a required object. After repeated changes it flushes all files.
// Sends only the rename if the client has no unflushed file.
Task<Result<void>> flush_and_rename(Session& session, FileTable& files, Call call,
                                    RenamedEntry source, RenamedEntry target, RenameMode mode);

// Stores this client's writes to `object`, and then gives it the name `entry`.
Task<Result<Attributes>> flush_and_link(Session& session, FileTable& files, Call call,
                                        ObjectId object, EntryOperand entry);

}  // namespace tetherfs::client
