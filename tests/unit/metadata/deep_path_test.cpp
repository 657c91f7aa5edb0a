#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using DeepPathTest = PartitionTest;

// Each ancestor takes one round trip of 1 ms.
TEST_F(DeepPathTest, ResolutionOutlastsTheTimeoutOfARead) {
  ObjectId directory = kRootId;
  std::string expected_path;
  for (std::uint32_t depth = 0; depth < 2500; ++depth) {
    directory = create(make_mkdir(directory, "d", 1 + depth % 2));
    expected_path += "/d";
  }
  EXPECT_EQ(resolve_path(directory).value(), expected_path);
}

}  // namespace
}  // namespace tetherfs::metadata
