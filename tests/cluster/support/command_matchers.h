#pragma once

#include <string>

#include <gmock/gmock.h>

#include "cluster/support/process.h"

namespace tetherfs::cluster_test {

using CommandMatcher = testing::Matcher<const CommandResult&>;

inline CommandMatcher has_exit_status(int exit_status) {
  return testing::Field("exit_status", &CommandResult::exit_status, exit_status);
}

inline CommandMatcher has_output(const std::string& output) {
  return testing::AllOf(has_exit_status(0),
                        testing::Field("output", &CommandResult::output, output));
}

inline CommandMatcher has_failure(int exit_status, const std::string& message) {
  return testing::AllOf(
      has_exit_status(exit_status),
      testing::Field("error_output", &CommandResult::error_output, testing::HasSubstr(message)));
}

}  // namespace tetherfs::cluster_test
