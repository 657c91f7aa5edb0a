#include <unistd.h>

#include <atomic>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

using MountLibraryTest = MountTest;

TEST_F(MountLibraryTest, PathLookupMatchesTheMount) {
  BlockingClient client(cluster->get_client_config());
  std::filesystem::create_directories(a / "x/y");
  write_text_file(a / "x/f", "");
  for (const std::string path : {"/", "x/f", "/x//y/", "/x/y/../f", "/x/./y/.", "/x/y/.."}) {
    EXPECT_EQ(client.lookup_path(path).value().id,
              ObjectId{get_stat(b.string() + "/" + path).st_ino})
        << path;
  }
  EXPECT_EQ(client.lookup_path("/..").value().id, kRootId);
  EXPECT_TRUE(client.lookup_path("/x/f/").has_error(Error::kNotDirectory));
  EXPECT_TRUE(client.lookup_path("/x/f/..").has_error(Error::kNotDirectory));
  EXPECT_TRUE(client.lookup_path("/missing/..").has_error(Error::kNotFound));
}

TEST_F(MountLibraryTest, NameThatIsReplacedFromAnotherPartitionIsAlwaysReadable) {
  BlockingClient client(
      cluster->get_client_config(),
      {.credentials = {.uid = geteuid(), .gid = getegid()}, .timeout = kDefaultTimeout});
  const ObjectId source = client.create_directory(kRootId, "source", {.partition = 1}).value().id;
  const auto publish_version = [&] {
    ASSERT_TRUE(client.create_file(source, "temporary", {.content = "version"}));
    ASSERT_TRUE(client.rename(source, "temporary", kRootId, "f"));
  };
  publish_version();
  std::atomic<bool> is_finished = false;
  run_concurrently(3, [&](int thread) {
    for (int round = 0; thread == 0 && round < 300; ++round) publish_version();
    while (thread == 1 && !is_finished)
      ASSERT_EQ(client.read_file(kRootId, "f").value().data, "version");
    while (thread == 2 && !is_finished) ASSERT_EQ(read_content(b / "f"), "version");
    is_finished = true;
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
