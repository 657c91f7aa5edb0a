#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "client/session.h"

// Implement the methods of Client that have the same names.
namespace tetherfs::client {

Task<Result<DirectoryPage>> read_directory(Session& session, Call call, ObjectId directory,
                                           std::uint64_t after_cookie, std::uint32_t max_entries);
Task<Result<std::vector<EntryWithAttributes>>> lookup_entries(Session& session, Call call,
                                                              ObjectId directory,
                                                              std::uint64_t after_cookie,
                                                              std::uint32_t max_entries);
[[nodiscard]] std::unique_ptr<DirectoryReader> open_directory(Session& session, Context context,
                                                              ObjectId directory,
                                                              const ListingOptions& options);

// Sends a request of PrefetchPolicy. The query that follows it reports any error.
Task<void> prefetch_entries(Session& session, const Call& call,
                            proto::ReadDirectoryRequest request);

}  // namespace tetherfs::client
