// Runs unit tests with the bug that --planted-bug names.
#include <string>

#include <CLI/CLI.hpp>
#include <gtest/gtest.h>

#include "cli/planted_bug_option.h"

int main(int argument_count, char** arguments) try {
  testing::InitGoogleTest(&argument_count, arguments);
  CLI::App app;
#ifdef TETHERFS_PLANTED_BUGS
  std::string planted_bug_name;
  tetherfs::cli::add_planted_bug_option(app, planted_bug_name);
#endif
  CLI11_PARSE(app, argument_count, arguments);
  return RUN_ALL_TESTS();
} catch (...) {
  return 1;
}
