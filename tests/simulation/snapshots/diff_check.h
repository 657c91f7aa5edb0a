#pragma once

#include <string>

#include "client/snapshots/tree_diff.h"

namespace tetherfs::simulation {

// Returns the changes in which the diff of two trees differs from a comparison of two full walks,
// or an empty string. Each top that exists must be a directory.
Task<Result<std::string>> check_diff(client::SnapshotObjectReader& objects,
                                     client::SnapshotTree old_tree, client::SnapshotTree new_tree);

}  // namespace tetherfs::simulation
