#pragma once

#include <sys/resource.h>

#include <cstddef>
#include <system_error>

namespace tetherfs::runtime {

[[nodiscard]] inline std::size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Raises the process's soft limit on descriptors, usually 1,024, to its hard limit. Each connection
// needs a descriptor. Returns the resulting limit.
inline std::size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return get_descriptor_limit();
}

[[nodiscard]] inline bool is_descriptor_shortage(std::error_code error) {
  return error == std::errc::too_many_files_open ||
         error == std::errc::too_many_files_open_in_system;
}

// Returns true after a short sleep if `error` is such a shortage. The caller then tries again.
[[nodiscard]] bool pause_if_descriptor_shortage(std::error_code error);

// Repeats `operation` while it throws for such a shortage.
template <typename Operation>
auto retry_for_descriptor(Operation operation) {
  while (true) {
    try {
      return operation();
    } catch (const std::system_error& error) {
      if (!pause_if_descriptor_shortage(error.code())) throw;
    }
  }
}

}  // namespace tetherfs::runtime
