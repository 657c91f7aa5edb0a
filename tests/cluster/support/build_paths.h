#pragma once

#include <string>

// Absolute paths that the build determines.
namespace tetherfs::cluster_test {

extern const char* const kTetherfsBinary;
extern const char* const kExamplesDirectory;
extern const char* const kFixturesDirectory;

// Returns the argument of env(1) that loads the library built from preload/`name`.cpp.
[[nodiscard]] std::string make_preload_variable(const std::string& name);

}  // namespace tetherfs::cluster_test
