#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "runtime/disk/posix_disk.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

TEST(RemovalWithoutSpaceTest, CommandsReportTheShortageAndTheRemovalResumes) {
  const TemporaryDirectory mount_point;
  const fs::path& disk = mount_point.get_path();
  if (::unshare(CLONE_NEWNS) != 0 ||
      ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=96m") != 0) {
    GTEST_SKIP() << "this process cannot mount a tmpfs";
  }
  const absl::Cleanup unmount_disk = [&] { ::umount2(disk.c_str(), MNT_DETACH); };
  const RestorableCluster cluster(2, {"--partitions=1", "--replicas=1"});
  cluster.expect_success({"remove-server", "2"});  // Its address is for the target.
  cluster.kill_server(2);
  const auto client = create_client(cluster);
  for (const char* name : {"first", "second", "third"}) {
    const ObjectId file = get_value(client->create_file(kRootId, name)).attributes.id;
    get_value(client->write(file, 0, std::string(32 * kMebibyte, 'x')));
  }
  cluster.expect_success(
      {"add-server", "--cores=1", "--address", get_address(cluster, 2), disk / "server"});
  const Process target(make_tetherfs_command({"server", "--config", disk / "server/server.toml"}));
  cluster.wait_until_settled();
  ASSERT_EQ(get_status(cluster)["state"], "healthy");

  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "1", "--timeout-seconds=60"}),
              has_failure(4, "stays pending: no eligible server has disk space"));
  const CommandResult status = run_admin_command(cluster, {"status"});
  EXPECT_THAT(status, has_exit_status(1));
  EXPECT_THAT(status.output, testing::ContainsRegex("is full:.*no eligible server has disk space"));

  ASSERT_EQ(::mount("tmpfs", disk.c_str(), "tmpfs", MS_REMOUNT, "size=512m"), 0);
  cluster.wait_until_settled();
  EXPECT_EQ(get_status(cluster)["servers"].size(), 1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
