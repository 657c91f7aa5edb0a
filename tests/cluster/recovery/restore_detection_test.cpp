// A server notices each restore of its files without any peer, and nothing else counts as one.
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <regex>
#include <string>
#include <thread>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/storage/loop_disk.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr const char* kEvidence = "the disk may lack acknowledged data";

// `script` has the copy in $1 and the data directory in $2.
struct ShellCase {
  const char* name;
  const char* script;
};

std::ostream& operator<<(std::ostream& stream, const ShellCase& shell_case) {
  return stream << shell_case.name;
}

class RestoreDetectionTest : public testing::TestWithParam<ShellCase> {
 protected:
  void run_script(int server) const {
    EXPECT_THAT(run_command({"sh", "-ec", GetParam().script, "sh", cluster_.get_copy_path(server),
                             cluster_.get_data_path(server)}),
                has_exit_status(0));
  }

  RestorableCluster cluster_{3, {"--partitions", "3"}};
};

// The copy is from the last moments of server 2, and server 3 has seen nothing later.
TEST_P(RestoreDetectionTest, CopyFromTheSameRunLosesNothing) {
  cluster_.kill_server(3);
  const auto client = create_client(cluster_);
  get_value(client->create_file(kRootId, "before"));
  cluster_.pause_server(2);
  cluster_.back_up_data({2});
  cluster_.resume_server(2);
  get_value(client->create_file(kRootId, "after"));
  for (const int server : {2, 1}) cluster_.kill_server(server);

  run_script(2);
  cluster_.start_servers({2, 3});
  ASSERT_THAT(cluster_.read_log(2), HasSubstr(kEvidence));
  cluster_.start();
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "after")), "success");
}

INSTANTIATE_TEST_SUITE_P(
    Tools, RestoreDetectionTest,
    testing::Values(
        ShellCase{"Checksum", "rsync -rc --delete $1/ $2"},
        ShellCase{"ChecksumInPlace", "rsync -ac --inplace --delete $1/ $2; chown -R $(id -u) $2"},
        ShellCase{"LogAndStoreOnly", "cp $1/wal-* $2; rm -r $2/store; cp -r $1/store $2"}));

class IntactDiskTest : public RestoreDetectionTest {};

TEST_P(IntactDiskTest, NewChangeTimeOfTheLogNeedsNoRecovery) {
  get_value(create_client(cluster_)->create_file(kRootId, "file"));
  for (const int server : {1, 2, 3}) cluster_.kill_server(server);
  std::this_thread::sleep_for(400ms);
  for (const int server : {1, 2, 3}) run_script(server);

  cluster_.start_servers({1, 2, 3});
  for (const int server : {1, 2, 3}) {
    ASSERT_THAT(cluster_.read_log(server), testing::Not(HasSubstr(kEvidence)));
  }
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "file")), "success");
}

// A server renames a new segment after its first sync, however long that takes.
INSTANTIATE_TEST_SUITE_P(
    Causes, IntactDiskTest,
    testing::Values(ShellCase{"Mode", "chmod g+r $2/wal-*"},
                    ShellCase{"LateRename",
                              "for log in $2/wal-0*; do mv $log $2/new; mv $2/new $log; done"}));

// Server 2 cannot finish its recovery without server 4, but acknowledges for partition 0.
TEST(BlockLevelRollbackTest, DiskIsOldOnceItsReplacementHasAcknowledged) {
  RestorableCluster cluster(5, {"--partitions", "5"});
  cluster.wait_until_settled();
  for (const int server : {4, 2}) cluster.kill_server(server);
  std::filesystem::rename(cluster.get_data_path(2), cluster.get_copy_path(2));
  cluster.start_servers({2});
  int attempt_count = 0;
  ASSERT_TRUE(wait_until([&] {
    cluster.pause_server(3);
    const auto file = create_client(cluster, 1, std::chrono::seconds(3))
                          ->create_file(kRootId, std::to_string(++attempt_count));
    cluster.resume_server(3);
    return file.has_value();
  }));
  ASSERT_EQ(get_status(cluster).at("servers").at(1).at("state"), "recovering");
  cluster.stop();

  std::filesystem::remove_all(cluster.get_data_path(2));
  std::filesystem::rename(cluster.get_copy_path(2), cluster.get_data_path(2));
  cluster.start_servers({2});
  EXPECT_THAT(cluster.read_log(2), HasSubstr("the version record has seen"));
}

enum class Outage : std::uint8_t {
  kKill,
  kPowerLossAfterPeriodicSync,
  kPowerLossWithoutSyncInterval
};

// The snapshot is from the last moments of server 2, and server 3 has seen nothing later. A power
// loss affects the disk of the config.
void expect_detected_rollback(Outage outage) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  LoopDisk disk(scratch.get_path() / "disk", 1024);
  LoopDisk config_disk(scratch.get_path() / "config", 64);
  const std::string snapshot_path = scratch.get_path() / "snapshot";
  RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  ASSERT_THAT(run_command({"cp", "-a", cluster.get_data_path(2) / ".", disk.get_path()}),
              has_exit_status(0));
  std::filesystem::remove_all(cluster.get_data_path(2));
  std::filesystem::create_directory_symlink(disk.get_path(), cluster.get_data_path(2));
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  ASSERT_THAT(run_command({"cp", "-a", server_path / ".", config_disk.get_path()}),
              has_exit_status(0));
  std::filesystem::remove_all(server_path);
  std::filesystem::create_directory_symlink(config_disk.get_path(), server_path);
  if (outage == Outage::kPowerLossWithoutSyncInterval)
    set_config_value(cluster, 2, "version_sync_milliseconds", "0");
  cluster.start();
  cluster.wait_until_settled();

  cluster.kill_server(3);
  const auto client = create_client(cluster);
  get_value(client->create_file(kRootId, "before"));
  cluster.pause_server(2);
  disk.set_frozen(true);
  EXPECT_THAT(run_command({"cp", disk.get_image_path(), snapshot_path}), has_exit_status(0));
  disk.set_frozen(false);
  // The server's key and config must survive the power loss.
  config_disk.set_frozen(true);
  config_disk.set_frozen(false);
  cluster.resume_server(2);
  get_value(client->create_file(kRootId, "after"));
  if (outage == Outage::kPowerLossAfterPeriodicSync) {
    const auto is_record_on_disk = [&] {
      const std::string record = read_text_file(server_path / "server.version");
      return read_text_file(config_disk.get_image_path()).find(record) != std::string::npos;
    };
    ASSERT_TRUE(wait_until(is_record_on_disk, 25s));  // The kernel writes it back after 30 s.
  }
  for (const int server : {2, 1}) cluster.kill_server(server);

  if (outage != Outage::kKill) config_disk.fail();
  for (const std::filesystem::path& path : {disk.get_path(), config_disk.get_path()})
    ASSERT_TRUE(wait_until([&] { return run_command({"umount", path}).exit_status == 0; }));
  config_disk.mount();
  std::filesystem::rename(snapshot_path, disk.get_image_path());
  disk.mount();
  cluster.start_servers({2, 3});
  ASSERT_THAT(cluster.read_log(2), HasSubstr("the version record has seen"));
  cluster.start();
  EXPECT_EQ(describe_result(create_client(cluster)->lookup(kRootId, "after")), "success");
}

TEST(BlockLevelRollbackTest, ServerThatNoRunningPeerHasSeenLosesNothing) {
  expect_detected_rollback(Outage::kPowerLossWithoutSyncInterval);
}

TEST(BlockLevelRollbackTest, KillHidesNoRollbackByDefault) {
  expect_detected_rollback(Outage::kKill);
}

TEST(BlockLevelRollbackTest, PowerLossAfterThePeriodicSyncHidesNoRollbackByDefault) {
  expect_detected_rollback(Outage::kPowerLossAfterPeriodicSync);
}

// Other servers would store fragments in the mount point, and the disk would then hide them.
TEST(LateMountTest, ServerDoesNotStartOnTheMountPointOfItsDisk) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk disk(scratch.get_path() / "disk", 1024);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  std::filesystem::remove_all(cluster.get_data_path(2));
  std::filesystem::create_directory_symlink(disk.get_path(), cluster.get_data_path(2));
  const auto run_cluster_and_unmount = [&] {
    cluster.start();
    cluster.wait_until_replicated();
    cluster.stop();
    return wait_until([&] { return run_command({"umount", disk.get_path()}).exit_status == 0; });
  };
  ASSERT_TRUE(run_cluster_and_unmount());

  EXPECT_THAT(run_command(make_server_command(cluster, 2), 30s), has_failure(1, "server.mount"));
  EXPECT_TRUE(std::filesystem::is_empty(disk.get_path()));
  disk.mount();
  ASSERT_TRUE(run_cluster_and_unmount());

  ASSERT_TRUE(std::filesystem::remove(cluster.get_server_directory(2) / "server.mount"));
  cluster.start();
  cluster.wait_until_replicated();
}

TEST(LateMountTest, MountRecordFollowsTheDataAndTheConfigToANewDisk) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk disk(scratch.get_path() / "disk", 1024);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  const std::filesystem::path record_path = server_path / "server.mount";
  write_text_file(record_path, "/removed-disk\n");
  const std::string data_setting = "data_directory = '" + disk.get_path().string() + "/data'";
  write_text_file(server_path / "server.toml",
                  std::regex_replace(read_text_file(server_path / "server.toml"),
                                     std::regex("data_directory = .*"), data_setting));
  {
    const Process server(make_server_command(cluster, 2));
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(disk.get_path() / "data"); }));
    ASSERT_EQ(read_text_file(record_path), disk.get_path().string() + '\n');
  }

  ASSERT_THAT(run_command({"mv", server_path, disk.get_path() / "config"}), has_exit_status(0));
  std::filesystem::create_directory_symlink(disk.get_path() / "config", server_path);
  const Process server(make_server_command(cluster, 2));
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(record_path); }));
}

TEST(LateMountTest, ConfigOnAnotherDiskBelowTheMountPointDoesNotCountAsTheDisk) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk config_disk(scratch.get_path() / "config", 64);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  std::filesystem::remove_all(cluster.get_data_path(2));
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  const std::filesystem::path config_path = config_disk.get_path() / "server";
  ASSERT_THAT(run_command({"mv", server_path, config_path}), has_exit_status(0));
  std::filesystem::create_directory_symlink(config_path, server_path);
  std::filesystem::create_directory(scratch.get_path() / "data");
  std::filesystem::create_directory_symlink(scratch.get_path() / "data", config_path / "data");
  write_text_file(config_path / "server.mount", scratch.get_path().string() + '\n');
  EXPECT_THAT(run_command(make_server_command(cluster, 2), 30s), has_failure(1, "server.mount"));
}

TEST(LateMountTest, MountRecordOutlastsALinkOnAnotherUnmountedDisk) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk parent_disk(scratch.get_path() / "parent", 1024);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  const std::string config = read_text_file(server_path / "server.toml");
  // The disk at `mount_point` had a link `data` to /unmounted-disk/data.
  for (const std::filesystem::path& mount_point :
       {scratch.get_path() / "old", parent_disk.get_path() / "old"}) {
    std::filesystem::create_directory(mount_point);
    write_text_file(server_path / "server.mount", "/unmounted-disk\n");
    write_text_file(server_path / "server.toml",
                    std::regex_replace(config, std::regex("data_directory = .*"),
                                       "data_directory = '" + mount_point.string() + "/data'"));
    EXPECT_THAT(run_command(make_server_command(cluster, 2), 30s), has_failure(1, "server.mount"));
    EXPECT_TRUE(std::filesystem::is_empty(mount_point));
    ASSERT_EQ(read_text_file(server_path / "server.mount"), "/unmounted-disk\n");
  }

  // A directory that has moved with its files needs no deletion of the record.
  ASSERT_THAT(run_command({"mv", cluster.get_data_path(2), parent_disk.get_path() / "old"}),
              has_exit_status(0));
  const Process server(make_server_command(cluster, 2));
  EXPECT_TRUE(wait_until([&] {
    return read_text_file(server_path / "server.mount") == parent_disk.get_path().string() + '\n';
  }));
}

// The data directory stands for an earlier copy, which a disk with a link to /unmounted-disk hid.
TEST(KnownIssueLateMountTest, EarlierCopyBelowALinkOnAnUnmountedDiskCountsAsAMove) {
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  const std::filesystem::path record_path = cluster.get_server_directory(2) / "server.mount";
  write_text_file(record_path, "/unmounted-disk\n");
  cluster.start();
  expect_known_issue(!std::filesystem::exists(record_path),
                     "the server starts on the copy, and deletes server.mount");
}

TEST(LateMountTest, ServerMovesToAMissingDirectoryWithATrailingSlashOnANewDisk) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk disk(scratch.get_path() / "disk", 1024);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  write_text_file(server_path / "server.mount", "/unmounted-disk\n");
  write_text_file(server_path / "server.toml",
                  std::regex_replace(read_text_file(server_path / "server.toml"),
                                     std::regex("data_directory = .*"),
                                     "data_directory = '" + disk.get_path().string() + "/data/'"));
  const Process server(make_server_command(cluster, 2));
  EXPECT_TRUE(wait_until([&] {
    return read_text_file(server_path / "server.mount") == disk.get_path().string() + '\n';
  }));
}

TEST(LateMountTest, MountRecordOutlastsADanglingLinkAndCoversABindMount) {
  if (!prepare_loop_disks()) GTEST_SKIP() << "this process cannot mount a loop device";
  const TemporaryDirectory scratch;
  const LoopDisk disk(scratch.get_path() / "disk", 1024);
  const LoopDisk config_disk(scratch.get_path() / "config", 64);
  const RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  std::filesystem::remove_all(cluster.get_data_path(2));
  const std::filesystem::path server_path = cluster.get_server_directory(2);
  ASSERT_THAT(run_command({"cp", "-a", server_path / ".", config_disk.get_path()}),
              has_exit_status(0));
  std::filesystem::remove_all(server_path);
  std::filesystem::create_directory_symlink(config_disk.get_path(), server_path);
  const std::filesystem::path data_path = disk.get_path() / "data";
  std::filesystem::create_directory(data_path);
  std::filesystem::create_directory_symlink(data_path, cluster.get_data_path(2));
  cluster.start();
  cluster.wait_until_replicated();
  cluster.stop();
  ASSERT_TRUE(
      wait_until([&] { return run_command({"umount", disk.get_path()}).exit_status == 0; }));

  const auto run_server = [&] { return run_command(make_server_command(cluster, 2), 30s); };
  EXPECT_THAT(run_server(), has_exit_status(1));
  ASSERT_TRUE(std::filesystem::exists(server_path / "server.mount"));
  std::filesystem::create_directory(data_path);
  EXPECT_THAT(run_server(), has_failure(1, "server.mount"));

  // A container's volume shows this if the host has not mounted the disk.
  const std::filesystem::path host_path = config_disk.get_path() / "mount_point";
  std::filesystem::create_directories(host_path / "data");
  ASSERT_THAT(run_command({"mount", "--bind", host_path, disk.get_path()}), has_exit_status(0));
  EXPECT_THAT(run_server(), has_failure(1, "server.mount"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
