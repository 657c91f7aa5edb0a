#pragma once

#include <string>

#include "client/session.h"

// Implement the methods of Client that have the same names. Each uses the cache where it can.
namespace tetherfs::client {

Task<Result<DirectoryEntry>> lookup_entry(Session& session, Call call, ObjectId directory,
                                          std::string name);
Task<Result<Attributes>> lookup(Session& session, Call call, ObjectId directory, std::string name);
Task<Result<Attributes>> lookup_path(Session& session, Call call, std::string path);
Task<Result<ObjectId>> lookup_directory(Session& session, Call call, std::string path);
// Implements ExtendedClient::prefetch_path.
Task<bool> prefetch_path(Session& session, Call call, ObjectId directory, std::string path);

// Returns a file's attributes and the first page of its extents.
Task<Result<proto::ReadReply>> lookup_content(Session& session, const Call& call,
                                              ObjectId directory, const std::string& name);

}  // namespace tetherfs::client
