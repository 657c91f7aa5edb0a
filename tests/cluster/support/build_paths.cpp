#include "cluster/support/build_paths.h"

#include <cstdlib>
#include <sstream>

namespace tetherfs::cluster_test {

const char* const kTetherfsBinary = std::getenv("TETHERFS_TEST_BINARY") != nullptr
                                        ? std::getenv("TETHERFS_TEST_BINARY")
                                        : TETHERFS_BINARY;
const char* const kExamplesDirectory = EXAMPLES_DIRECTORY;
const char* const kFixturesDirectory = FIXTURES_DIRECTORY;

// `name` may be several names, separated by colons.
std::string make_preload_variable(const std::string& name) {
  std::string variable = "LD_PRELOAD=";
  std::istringstream names(name);
  for (std::string part; std::getline(names, part, ':');)
    variable += PRELOAD_DIRECTORY "/lib" + part + ".so:";
  variable.pop_back();
  return variable;
}

}  // namespace tetherfs::cluster_test
