#pragma once

#include <sys/resource.h>

namespace tetherfs::runtime {

// Raises the process's soft limit on descriptors, usually 1,024, to its hard limit. Each connection
// needs a descriptor.
inline void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tetherfs::runtime
