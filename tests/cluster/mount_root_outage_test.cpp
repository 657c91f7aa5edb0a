#include <sys/file.h>

#include <future>

#include "cluster/cluster_access.h"
#include "cluster/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

class MountRootOutageTest : public MountNameTest {
 protected:
  MountRootOutageTest() : MountNameTest({"--replicas", "1", "--partitions", "2"}) {
    server_count = 2;
  }
};

TEST_F(MountRootOutageTest, CallsOnADescriptorOfAnotherPartitionFinish) {
  const int root_server = find_leader(*cluster, 0);
  ASSERT_NE(find_leader(*cluster, 1), root_server);
  create_top_directory(*create_client(*cluster), "directory", /*partition=*/1);
  write_text_file(b / "directory/file", "");
  const FileDescriptor file = open_file(a / "directory/file", O_RDONLY);
  const FileDescriptor contender = open_file(a / "directory/file", O_RDONLY);
  const FileDescriptor remote_file = open_file(b / "directory/file", O_RDONLY);
  cluster->pause_server(root_server);
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Longer than a cache lease.

  auto calls = std::async(std::launch::async, [&] {
    // The daemon opens the inode by its handle to update the mode.
    EXPECT_EQ(get_errno(fchmod(remote_file.get(), 0751)), 0);
    struct stat status{};
    EXPECT_EQ(get_errno(fstat(file.get(), &status)), 0);
    EXPECT_EQ(status.st_mode & ALLPERMS, 0751);
    // After the close, the conflict waits for a BackgroundBarrier.
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
    close(dup(file.get()));
    EXPECT_EQ(get_errno(flock(contender.get(), LOCK_EX | LOCK_NB)), EWOULDBLOCK);
  });
  EXPECT_EQ(calls.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  cluster->resume_server(root_server);
}

}  // namespace
}  // namespace tetherfs::cluster_test
