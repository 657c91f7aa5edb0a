#pragma once

#include <sys/resource.h>

#include <cstddef>
#include <system_error>

namespace tetherfs::runtime {

// Raises the process's soft limit on descriptors, usually 1,024, to its hard limit. Each connection
// needs a descriptor. Returns the resulting limit.
inline std::size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

[[nodiscard]] inline bool is_descriptor_shortage(std::error_code error) {
  return error == std::errc::too_many_files_open ||
         error == std::errc::too_many_files_open_in_system;
}

}  // namespace tetherfs::runtime
