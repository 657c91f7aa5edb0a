#pragma once

#include <string>

#include "client/file_table.h"

namespace tetherfs::client {

// Stores this client's writes to what the entry names: a file, or every file below a directory.
// Fails if one of those writes was lost, now or earlier. Sends no request if the client has no
// unflushed file. Succeeds if the entry cannot be looked up, so that the rename finds the error.
Task<Result<void>> flush_entry(Session& session, FileTable& files, const Call& call,
                               ObjectId directory, const std::string& name);

}  // namespace tetherfs::client
