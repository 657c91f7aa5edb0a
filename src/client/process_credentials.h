#pragma once

#include <unistd.h>

#include <fmt/core.h>

#include "base/limits.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::client {

// Throws SetupError if no request can hold the groups. Omitting one could pass an entry that denies
// it.
[[nodiscard]] inline Credentials get_process_credentials() {
  Credentials credentials{.uid = geteuid(), .gid = getegid()};
  auto& groups = credentials.supplementary_groups;
  groups.resize(getgroups(0, nullptr));
  groups.resize(getgroups(static_cast<int>(groups.size()), groups.data()));
  if (groups.size() > kMaxSupplementaryGroups) {
    throw SetupError(
        fmt::format("the process has {} supplementary groups, and without a mount the limit is {}",
                    groups.size(), kMaxSupplementaryGroups));
  }
  return credentials;
}

}  // namespace tetherfs::client
