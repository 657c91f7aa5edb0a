#pragma once

#include <string>
#include <vector>

#include "tetherfs/client.h"

namespace tetherfs::mount {

// Like Client::resolve_paths, but each path starts at `root`, the root of the mount. An object
// outside `root` gives Error::kStale, and a rename of `root` during the call Error::kConflict.
Task<std::vector<Result<std::string>>> resolve_mount_paths(Client& client, Context context,
                                                           ObjectId root,
                                                           std::vector<Handle> handles);

}  // namespace tetherfs::mount
