#include "cluster/support/build_paths.h"

#include <cstdlib>

namespace tetherfs::cluster_test {

const char* const kTetherfsBinary = std::getenv("TETHERFS_TEST_BINARY") != nullptr
                                        ? std::getenv("TETHERFS_TEST_BINARY")
                                        : TETHERFS_BINARY;
const char* const kExamplesDirectory = EXAMPLES_DIRECTORY;
const char* const kFixturesDirectory = FIXTURES_DIRECTORY;

std::string make_preload_variable(const std::string& name) {
  return "LD_PRELOAD=" PRELOAD_DIRECTORY "/lib" + name + ".so";
}

}  // namespace tetherfs::cluster_test
