#pragma once

#include <sys/auxv.h>

#include <cerrno>

namespace tetherfs::runtime {

// Returns a path whose execution starts this program again. The launcher of the relocatable archive
// runs the dynamic loader as a program, so /proc/self/exe is the loader, and argv[0] the launcher.
[[nodiscard]] inline const char* get_program_path() {
  const bool has_interpreter = getauxval(AT_BASE) != 0;
  return has_interpreter ? "/proc/self/exe" : program_invocation_name;
}

}  // namespace tetherfs::runtime
