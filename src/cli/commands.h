#pragma once

#include <CLI/CLI.hpp>

namespace tetherfs::cli {

// Each function adds one command, which is defined in the file of the same name.

}  // namespace tetherfs::cli
