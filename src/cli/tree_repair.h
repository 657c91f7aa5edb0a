#pragma once

#include <cstdio>

#include "client/config.h"
#include "rpc/routing/router.h"

namespace tetherfs::cli {

// Runs verify::repair_tree, and describes its changes on `output`. Throws SetupError or
// UnavailableError if the repair is incomplete.
void repair_tree(const client::ClientConfig& config, const rpc::SharedClusterMap& map,
                 double timeout_seconds, std::FILE* output);

}  // namespace tetherfs::cli
