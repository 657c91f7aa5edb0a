#include <sched.h>
#include <sys/mount.h>

#include <string>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

// A copy of the image lacks what is only in the page cache, and its mount replays the btrfs log.
TEST(BtrfsPowerLossTest, DiskIsIntactAfterTheFirstStart) {
  const TemporaryDirectory scratch;
  const std::filesystem::path disk = scratch.get_path() / "disk";
  const auto run_shell = [&](const std::string& command) {
    return run_command({"sh", "-c", "cd " + scratch.get_path().string() + " && " + command});
  };
  ASSERT_THAT(run_shell("mkdir disk && truncate --size=2G image && /sbin/mkfs.btrfs -q image"),
              has_exit_status(0));
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      run_shell("mount -o loop image disk").exit_status != 0) {
    GTEST_SKIP() << "this process cannot mount btrfs";
  }
  const absl::Cleanup unmount_disk = [&] { umount2(disk.c_str(), MNT_DETACH); };
  const RestorableCluster cluster(1, {"--partitions", "1"}, [&](const auto& directory) {
    std::filesystem::create_directory_symlink(disk, directory);
  });
  get_value(create_client(cluster)->create_file(kRootId, "file"));

  cluster.kill_server(1);
  ASSERT_THAT(run_shell("cp image crashed"), has_exit_status(0));
  ASSERT_TRUE(wait_until([&] { return umount(disk.c_str()) == 0; }));
  ASSERT_THAT(run_shell("cp crashed image && mount -o loop image disk"), has_exit_status(0));
  cluster.start({"--timeout-seconds=20"});
  EXPECT_EQ(describe_result(create_client(cluster)->lookup(kRootId, "file")), "success");
}

}  // namespace
}  // namespace tetherfs::cluster_test
