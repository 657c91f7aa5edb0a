// syncfs(2) and sync(2) on a mount whose open files have unstored writes.
#include <sys/mount.h>
#include <unistd.h>

#include <csignal>
#include <future>

#include "cluster/known_issue.h"
#include "cluster/mount_data_calls.h"
#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountSyncfsTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "requires root";
    MountTest::SetUp();
  }

  // Returns a descriptor of "f" with the buffered bytes "data".
  [[nodiscard]] FileDescriptor write_during_outage() {
    FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY | O_CLOEXEC);
    for (const int server : {1, 2, 3}) cluster->kill_server(server);
    EXPECT_EQ(try_write(file, "data"), 0);
    return file;
  }

  [[nodiscard]] static std::future<int> start_blocked_syncfs(const FileDescriptor& file) {
    auto error = std::async(std::launch::async, [&file] { return get_errno(syncfs(file.get())); });
    EXPECT_EQ(error.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
    return error;
  }
};

TEST_F(MountSyncfsTest, EachCallStoresTheBufferedWritesOfConcurrentWriters) {
  run_concurrently(4, [&](int index) {
    const std::string name = std::to_string(index);
    const FileDescriptor file = open_file(a / name, O_CREAT | O_WRONLY);
    for (std::size_t size = 1; size <= 25; ++size) {
      ASSERT_EQ(try_write(file, "x"), 0);
      ASSERT_EQ(get_errno(syncfs(open_file(a, O_RDONLY).get())), 0);
      ASSERT_EQ(read_content(b / name), std::string(size, 'x'));
    }
  });
}

TEST_F(MountSyncfsTest, EachCallStoresModifiedPages) {
  write_text_file(a / "f", ".");
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, 1);
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    mapping.store(std::string(1, letter));
    ASSERT_EQ(get_errno(syncfs(file.get())), 0);
    ASSERT_EQ(read_content(b / "f"), std::string(1, letter));
  }
}

TEST_F(MountSyncfsTest, CallWaitsForUnavailableServers) {
  const FileDescriptor file = write_during_outage();
  auto error = start_blocked_syncfs(file);
  cluster->start();
  EXPECT_EQ(error.get(), 0);
  mount_a->kill_daemon();
  EXPECT_EQ(read_content(b / "f"), "data");
}

TEST_F(MountSyncfsTest, MountIsNotBusyAfterTheLastClose) {
  write_text_file(a / "f", "data");
  EXPECT_EQ(get_errno(umount(a.c_str())), 0);
}

using KnownIssueSyncfsTest = MountSyncfsTest;

// Also requires that the daemon exits and the call ends.
TEST_F(KnownIssueSyncfsTest, CallReportsNoLostWrite) {
  const FileDescriptor file = write_during_outage();
  auto error = start_blocked_syncfs(file);
  mount_a->kill_daemon();
  cluster->start();
  expect_known_issue(error.get() == 0 && read_content(b / "f").empty(),
                     "syncfs returns 0 after the writes are lost");
}

TEST_F(KnownIssueSyncfsTest, CallStoresNothingAfterALazyUnmount) {
  const FileDescriptor file = open_file(a / "f", O_CREAT | O_WRONLY);
  ASSERT_EQ(get_errno(umount2(a.c_str(), MNT_DETACH)), 0);
  ASSERT_EQ(try_write(file, "data"), 0);
  ASSERT_EQ(get_errno(syncfs(file.get())), 0);
  expect_known_race(read_content(b / "f").empty(), "syncfs returns before the writes are stored");
}

}  // namespace
}  // namespace tetherfs::cluster_test
