#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include <fmt/core.h>

namespace tetherfs {

void abort_process(std::string_view message, std::source_location location) {
  fmt::print(stderr, "fatal: {}:{}: {}\n", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace tetherfs
