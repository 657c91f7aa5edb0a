// What a mount daemon does between SIGTERM and its exit.
#include <sys/mount.h>

#include <csignal>
#include <thread>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

class MountShutdownTest : public MountTest {
 protected:
  [[nodiscard]] bool wait_for_exit_of_b() const {
    return wait_until([&] { return !is_process_running(mount_b->get_pid()); });
  }
};

TEST_F(MountShutdownTest, WritesThatAreAcceptedAfterSigtermAreStored) {
  const FileDescriptor file = open_file(b / "file", O_WRONLY | O_CREAT);
  std::size_t written_bytes = 10 * kMebibyte;
  ASSERT_EQ(try_write(file, std::string(written_bytes, 'x')), 0);
  kill(mount_b->get_pid(), SIGTERM);
  const std::string record(4096, 'x');
  while (try_write(file, record) == 0) written_bytes += record.size();
  ASSERT_TRUE(wait_for_exit_of_b());
  EXPECT_GE(std::filesystem::file_size(a / "file"), written_bytes);
}

// The descriptor stays open in this process, whose close(2) would wait too.
class MountShutdownOutageTest : public MountShutdownTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only a mount of root buffers writes";
    MountShutdownTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    write_text_file(b / "file", std::string(32, '-'));
    file = open_registered_writer(b / "file");
    for (const int server : {1, 2, 3}) cluster->pause_server(server);
    EXPECT_EQ(try_write(file, "data"), 0);
    for (const int signal_number : {SIGTERM, SIGHUP}) {
      kill(mount_b->get_pid(), signal_number);
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
    // Longer than the delay of the daemon's warning, and than each of its timeouts.
    std::this_thread::sleep_for(std::chrono::seconds(33));
    EXPECT_TRUE(is_process_running(mount_b->get_pid()));
  }

  void resume_servers() const {
    for (const int server : {1, 2, 3}) cluster->resume_server(server);
  }

  FileDescriptor file;
};

TEST_F(MountShutdownOutageTest, ShutdownWaitsUntilTheBufferedWritesAreStored) {
  resume_servers();
  ASSERT_TRUE(wait_for_exit_of_b());
  EXPECT_THAT(read_content(a / "file"), testing::StartsWith("data"));
}

TEST_F(MountShutdownOutageTest, SignalAfterTheWarningEndsTheWaitAndFailsSyncfs) {
  mount_b->set_expected_exit_status(1);
  kill(mount_b->get_pid(), SIGTERM);
  EXPECT_TRUE(wait_for_exit_of_b());
  resume_servers();
  EXPECT_EQ(get_errno(syncfs(file.get())), EIO);
  EXPECT_THAT(mount_b->stop_daemon(), testing::HasSubstr("writes may be lost"));
}

TEST_F(MountShutdownTest, LazilyUnmountedDaemonLeavesItsSuccessorMounted) {
  if (geteuid() != 0) GTEST_SKIP() << "mount(2) needs root";
  const FileDescriptor busy_file = open_file(b / "file", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(umount2(b.c_str(), MNT_DETACH)), 0);
  ASSERT_EQ(get_errno(mount(a.c_str(), b.c_str(), nullptr, MS_BIND, nullptr)), 0);
  kill(mount_b->get_pid(), SIGTERM);
  EXPECT_TRUE(wait_for_exit_of_b());
  EXPECT_EQ(try_stat(b / "file"), 0);
  EXPECT_EQ(get_errno(umount2(b.c_str(), MNT_DETACH)), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
