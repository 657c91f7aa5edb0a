#pragma once

#include <set>

#include "protocol/usage.h"

namespace tetherfs::cli {

// Prints the usage and the limits of each scope, the one with the most bytes first. Returns the
// exit status, which is kExitUnavailable after a warning that `usage` is incomplete.
int print_usage(const proto::GetUsageReply& usage, const std::set<protocol::UsageScope>& scopes,
                bool is_json);

}  // namespace tetherfs::cli
