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

TEST_F(PathBatchTest, ChangedAncestorIsConfirmedWithinTheBatch) {
  const ObjectId parent = create(make_mkdir(kRootId, "old", 1));
  proto::Request request;
  request.mutable_resolve_paths()->add_objects(to_underlying(create(make_mkdir(parent, "d", 2))));
  request.mutable_resolve_paths()->set_skips_blocked_objects(true);
  run_for(std::chrono::milliseconds(100));
  delivered_requests_.clear();
  is_held_ = [&](const proto::Request& held) {
    return held.has_read_links() &&
           std::ranges::count_if(delivered_requests_, &proto::Request::has_read_links) >= 2;
  };
  const Call& resolution = start(request);
  run_for(std::chrono::milliseconds(100));
  ASSERT_TRUE(send(make_rename(kRootId, "old", kRootId, "new")));
  run_for(std::chrono::milliseconds(100));
  is_held_ = [](const proto::Request&) { return false; };
  EXPECT_EQ(wait_for(resolution).value().resolve_paths().items(0).path(), "/new/d");
}

TEST_F(PathBatchTest, BatchWaitsOnlyForARecentIntentOnADirectory) {
  const ObjectId directory = create(make_mkdir(kRootId, "old", 1));
  proto::Request request;
  request.mutable_resolve_paths()->add_objects(to_underlying(directory));
  request.mutable_resolve_paths()->set_skips_blocked_objects(true);
  run_for(std::chrono::milliseconds(100));
  is_held_ = [](const proto::Request& held) { return held.has_resolve() || held.has_inquire(); };
  start(make_rename(kRootId, "old", kRootId, "new"));
  run_for(std::chrono::milliseconds(100));
  const Call& resolution = start(request);
  run_for(std::chrono::milliseconds(600));
  EXPECT_EQ(send(request).value().resolve_paths().items(0).error(),
            to_underlying(Error::kConflict));
  is_held_ = [](const proto::Request&) { return false; };
  EXPECT_EQ(wait_for(resolution).value().resolve_paths().items(0).path(), "/new");
}

}  // namespace
}  // namespace tetherfs::metadata
