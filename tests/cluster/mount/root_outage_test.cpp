#include <linux/capability.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <future>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

class MountRootOutageTest : public MountNameTest {
 protected:
  MountRootOutageTest() : MountNameTest({"--replicas", "1", "--partitions", "2"}) {
    server_count = 2;
  }

  void SetUp() override {
    MountNameTest::SetUp();
    if (IsSkipped()) return;
    root_server = find_leader(*cluster, 0);
    ASSERT_NE(find_leader(*cluster, 1), root_server);
    create_top_directory(*create_client(*cluster), "directory", /*partition=*/1);
    write_text_file(b / "directory/file", "");
  }

  int root_server = 0;
};

TEST_F(MountRootOutageTest, CallsOnADescriptorOfAnotherPartitionFinish) {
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

TEST_F(MountRootOutageTest, CachedReaderOfADownPartitionBlocksNoLock) {
  const std::string content(100'000, 'x');
  write_text_file(b / "input", content);
  const FileDescriptor reader = open_file(a / "input", O_RDONLY);
  ASSERT_EQ(read_content(reader), content);
  const FileDescriptor file = open_file(a / "directory/file", O_RDONLY);
  cluster->pause_server(root_server);
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Longer than a cache lease.

  auto lock = std::async(std::launch::async, [&] { return get_errno(flock(file.get(), LOCK_EX)); });
  EXPECT_EQ(lock.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  cluster->resume_server(root_server);
  EXPECT_EQ(lock.get(), 0);
  EXPECT_EQ(read_content(reader), content);
}

TEST_F(MountRootOutageTest, SuccessorThatWaitsForOnePartitionKeepsItsWritersInAnother) {
  const FileDescriptor blocked = open_file(a / "blocked", O_WRONLY | O_CREAT | O_DSYNC);
  const FileDescriptor file = open_file(a / "directory/file", O_WRONLY);
  const FileDescriptor remote_file = open_file(b / "directory/file", O_WRONLY);
  cluster->pause_server(root_server);
  auto blocked_write = std::async(std::launch::async, [&] { return try_write(blocked, "x"); });
  std::ignore = blocked_write.wait_for(std::chrono::seconds(1));
  mount_a->restart_daemon();
  auto truncation =
      std::async(std::launch::async, [&] { return get_errno(ftruncate(remote_file.get(), 0)); });
  std::ignore = truncation.wait_for(std::chrono::seconds(16));  // Longer than a revocation takes.
  cluster->resume_server(root_server);
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_EQ(blocked_write.get(), 0);
  EXPECT_EQ(try_write(file, "later"), 0);
}

using KnownIssueRootOutageTest = MountRootOutageTest;

TEST_F(KnownIssueRootOutageTest, DaemonWithoutCapDacReadSearchBlocksACallOnAnotherPartition) {
  std::thread([&] {
    ASSERT_EQ(prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH), 0);
    remount_b();
  }).join();
  write_text_file(a / "directory/file", "data");
  const FileDescriptor file = open_file(b / "directory/file", O_RDONLY);
  const FileDescriptor remote_file = open_file(a / "directory/file", O_WRONLY);
  cluster->pause_server(root_server);
  std::this_thread::sleep_for(std::chrono::seconds(1));  // Longer than a cache lease.
  EXPECT_EQ(get_errno(ftruncate(remote_file.get(), 1)), 0);
  auto error = std::async(std::launch::async, [&] { return try_fstat(file); });
  const bool is_blocked = error.wait_for(std::chrono::seconds(4)) == std::future_status::timeout;
  cluster->resume_server(root_server);
  ASSERT_EQ(error.get(), 0);
  expect_known_issue(is_blocked, "fstat waits for the root's partition");
}

TEST_F(KnownIssueRootOutageTest, OutputIsOlderThanBufferedBytesOfAnUnavailablePartition) {
  const FileDescriptor directory = open_file(a / "directory", O_RDONLY);
  // The input may be committed before the pause.
  expect_known_issue_in_any_round(
      "an output is older than its input", [&](const std::string& name) {
        const FileDescriptor input = open_file(a / name, O_RDWR | O_CREAT);
        EXPECT_EQ(try_write(input, "input"), 0);
        EXPECT_EQ(read_content(input), "input");
        cluster->pause_server(root_server);
        write_text_file(make_relative_path(directory, name), "output");
        cluster->resume_server(root_server);
        EXPECT_EQ(get_errno(fsync(input.get())), 0);
        return std::filesystem::last_write_time(b / "directory" / name) <
               std::filesystem::last_write_time(b / name);
      });
}

}  // namespace
}  // namespace tetherfs::cluster_test
