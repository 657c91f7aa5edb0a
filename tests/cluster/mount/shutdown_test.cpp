// What a mount daemon does between SIGTERM and its exit.
#include <sys/mount.h>

#include <csignal>

#include "base/limits.h"
#include "cluster/mount/support/mount_calls.h"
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
