#include <csignal>

#include "cluster/mount/support/kernel_handle.h"
#include "cluster/mount/support/mount_name_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class MountStartupTest : public MountNameTest {
 protected:
  [[nodiscard]] Arguments make_mount_command(const fs::path& mountpoint) const {
    return make_tetherfs_command(
        {"mount", "--foreground", "--config", cluster->get_client_config(), mountpoint});
  }
};

TEST_F(MountStartupTest, SigtermBeforeTheFirstUpcallUnmounts) {
  const fs::path mountpoint = cluster->get_scratch_directory() / "mountpoint";
  fs::create_directory(mountpoint);
  for (int round = 0; round < 10; ++round) {
    Process daemon(make_mount_command(mountpoint));
    // The poll interval of wait_until is longer than the startup.
    while (!is_mounted(mountpoint)) ASSERT_TRUE(is_process_running(daemon.get_pid()));
    kill(daemon.get_pid(), SIGTERM);
    ASSERT_EQ(daemon.wait_for_exit().exit_status, 0);
    ASSERT_FALSE(is_mounted(mountpoint));
  }
}

TEST_F(MountStartupTest, RootHandleOfAMountInAChrootOpensOnOtherMounts) {
  const fs::path root = cluster->get_scratch_directory() / "root";
  fs::create_directories(root / "mountpoint");
  // The bind mounts exist only in the daemon's namespace, and `root` itself is no mountpoint.
  const std::string script = R"(
    for path in /*/; do mkdir "$0$path" && mount --rbind "$path" "$0$path"; done
    exec chroot "$0" "$@")";
  Arguments command{"unshare", "--mount", "--propagation=private", "sh", "-c", script, root};
  std::ranges::copy(make_mount_command("/mountpoint"), std::back_inserter(command));
  Process daemon(command);
  const fs::path process = fmt::format("/proc/{}", daemon.get_pid());
  ASSERT_TRUE(wait_until([&] {
    return read_text_file(process / "mountinfo").find(" /mountpoint ") != std::string::npos;
  }));
  EXPECT_TRUE(KernelHandle(process / "root/mountpoint").open_on(a).is_open());
  kill(daemon.get_pid(), SIGTERM);
  EXPECT_EQ(daemon.wait_for_exit().exit_status, 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
