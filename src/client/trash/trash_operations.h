#pragma once

#include <cstdint>

#include "client/data/content_reader.h"
#include "tetherfs/trash.h"

// Implement the methods of Client that have the same names.
namespace tetherfs::client {

Task<Result<TrashListing>> list_trash(Session& session, Context context, TrashSelection selection);
Task<Result<void>> restore_trash(Session& session, ContentReader& content, Context context,
                                 TrashSelection selection, RestoreOptions options,
                                 RestoreReport* report);
Task<Result<std::uint64_t>> purge_trash(Session& session, Context context,
                                        TrashSelection selection);

}  // namespace tetherfs::client
