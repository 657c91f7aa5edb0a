#pragma once

#include <spdlog/spdlog.h>

namespace tetherfs {

// For code that runs inside applications. Returns the default logger if the program has installed a
// named one. Otherwise returns one for standard error, because spdlog's own uses standard output.
[[nodiscard]] spdlog::logger& get_logger();

}  // namespace tetherfs
