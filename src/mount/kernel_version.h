#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace tetherfs::mount {

// `version` has the form "6.16".
[[nodiscard]] inline bool is_kernel_older_than(const char* version) {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, version) < 0;
}

}  // namespace tetherfs::mount
