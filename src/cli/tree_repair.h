#pragma once

#include <string>

#include "client/config.h"
#include "rpc/router.h"

namespace tetherfs::cli {

// Runs verify::repair_tree, and returns a line about its changes, or "" if it made none. Throws
// SetupError or UnavailableError if the repair is incomplete.
std::string repair_tree(const client::ClientConfig& config, const rpc::SharedClusterMap& map,
                        double timeout_seconds);

}  // namespace tetherfs::cli
