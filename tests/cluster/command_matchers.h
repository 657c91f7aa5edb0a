#pragma once

#include <string>

#include <gmock/gmock.h>

#include "cluster/process.h"

namespace tetherfs::cluster_test {

// Matchers for a CommandResult.

MATCHER(Succeeded, "has exit status 0") { return arg.exit_status == 0; }

MATCHER_P(Printed, output, "") { return arg.exit_status == 0 && arg.output == output; }

MATCHER_P2(FailedWith, exit_status, message, "") {
  return arg.exit_status == exit_status && arg.error_output.find(message) != std::string::npos;
}

}  // namespace tetherfs::cluster_test
