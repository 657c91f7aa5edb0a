#pragma once

#include <unistd.h>

#include "tetherfs/types.h"

namespace tetherfs::client {

[[nodiscard]] inline Credentials get_process_credentials() {
  Credentials credentials{.uid = geteuid(), .gid = getegid()};
  auto& groups = credentials.supplementary_groups;
  groups.resize(getgroups(0, nullptr));
  groups.resize(getgroups(static_cast<int>(groups.size()), groups.data()));
  return credentials;
}

}  // namespace tetherfs::client
