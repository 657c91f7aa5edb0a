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

using PathBatchTest = PartitionTest;

TEST_F(PathBatchTest, BusyPartitionIsNotSkipped) {
  proto::Request request;
  request.mutable_resolve_paths()->add_objects(to_underlying(create(make_mkdir(kRootId, "d", 1))));
  request.mutable_resolve_paths()->set_skips_blocked_objects(true);
  bool is_busy = true;
  is_held_ = [&](const proto::Request& held) { return is_busy && held.group() == 1; };
  const Call& resolution = start(request);
  run_for(std::chrono::seconds(1));
  is_busy = false;
  EXPECT_EQ(wait_for(resolution).value().resolve_paths().items(0).path(), "/d");
}

}  // namespace
}  // namespace tetherfs::metadata
