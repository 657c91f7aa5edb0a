// Each restore and recovery of docs/operations.md ends in a cluster that serves.
#include <filesystem>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/cluster_access.h"
#include "cluster/command_matchers.h"
#include "cluster/key_commands.h"
#include "cluster/membership_fixture.h"
#include "cluster/restore_fixture.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

void grow_cluster(const RestorableCluster& cluster, int server_count) {
  cluster.start({"--servers", std::to_string(server_count)});
  cluster.wait_until_settled();
}

void recover_cluster(const RestorableCluster& cluster) {
  ASSERT_THAT(
      run_admin_command(cluster, {"force-recovery", "--accept-data-loss", "--timeout-seconds=60"}),
      has_exit_status(0));
  cluster.wait_until_settled();
  cluster.expect_success({"fsck"});
}

TEST(BackupRestoreTest, ServerRecoversFromBeforeItsPeersWereAdded) {
  RestorableCluster cluster(1, {"--partitions", "2"});
  cluster.stop();
  cluster.back_up_data({1});
  grow_cluster(cluster, 3);
  const SavedFiles files(cluster);

  cluster.kill_server(1);
  cluster.restore_data({1});
  cluster.start_servers({1});
  cluster.wait_until_replicated();
  cluster.kill_server(2);
  files.expect_intact();
}

TEST(BackupRestoreTest, ClusterResumesFromABackupThatFollowsARemoval) {
  RestorableCluster cluster(4, {"--partitions", "4"});
  const SavedFiles files(cluster);
  cluster.expect_success({"remove-server", "3"});
  cluster.wait_until_settled();
  cluster.stop();
  cluster.back_up_data({1, 2, 4});

  cluster.restore_data({1, 2, 4});
  cluster.start_servers({1, 2, 4});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
  files.expect_intact();
}

TEST(BackupRestoreTest, RestoredClusterKeepsLaterRevocationsAndServerIds) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  const SavedFiles files(cluster);
  cluster.stop();
  cluster.back_up_data({1, 2, 3});
  cluster.start();
  const fs::path key = issue_key(cluster, "guest.key");
  require_key_command(cluster, {"revoke", get_key_id(key)});
  grow_cluster(cluster, 4);

  for (int round = 0; round < 2; ++round) {
    cluster.stop();
    cluster.restore_data({1, 2, 3});
    cluster.start_servers({1, 2, 3});
    ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
    files.expect_intact();
    EXPECT_THAT(run_tetherfs({"fs", "ls", "--config", write_config_for_key(cluster, key), "/"}),
                has_failure(1, "has been revoked"));
    EXPECT_EQ(read_stored_map(cluster, 1).trust_policy().revoked_keys_size(), 1);
    EXPECT_EQ(read_stored_map(cluster, 1).last_server_id(), 4);
  }
}

// The empty servers supply a map in which they host groups of which only server 1 has a copy.
TEST(BackupRestoreTest, GroupsThatMovedAfterTheBackupResumeFromIt) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  const SavedFiles files(cluster);
  cluster.wait_until_replicated();
  cluster.stop();
  cluster.back_up_data({1});
  grow_cluster(cluster, 4);
  cluster.kill_server(1);
  cluster.expect_success({"configure", "--lost-server-seconds=2"});
  ASSERT_TRUE(
      wait_until([&] { return get_status(cluster)["servers"][0]["membership"] == "lost"; }));
  cluster.expect_success({"configure", "--lost-server-seconds=60"});
  cluster.wait_until_settled();

  cluster.stop();
  cluster.restore_data({1});
  for (const int server : {2, 3, 4}) fs::remove_all(cluster.get_data_path(server));
  cluster.start_servers({1, 2, 3, 4});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
  files.expect_intact();
}

TEST(BackupRestoreTest, GroupOfTwoHealsAnEmptyDiskAfterAMoveAndARestart) {
  RestorableCluster cluster(3, {"--partitions", "3", "--replicas", "2"});
  const SavedFiles files(cluster);
  cluster.expect_success({"remove-server", "3"});
  cluster.wait_until_settled();
  cluster.stop();

  fs::remove_all(cluster.get_data_path(1));
  cluster.start_servers({1, 2});
  cluster.wait_until_replicated();
  files.expect_intact();
}

TEST(BackupRestoreTest, SingleReplicasOfALostDiskResumeEmptyOnlyByForce) {
  RestorableCluster cluster(3, {"--partitions", "3", "--replicas", "1"});
  const int server = find_leader(cluster, 0);
  const ObjectId lost_file =
      get_value(create_client(cluster)->create_file(kRootId, "lost")).attributes.id;
  cluster.kill_server(server);
  fs::remove_all(cluster.get_data_path(server));
  ASSERT_NO_FATAL_FAILURE(cluster.start_servers({server}));

  EXPECT_THAT(run_admin_command(cluster, {"force-recovery"}).output,
              testing::HasSubstr("partition 0: resumes from the EMPTY log"));
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
  const SavedFiles files(cluster);
  files.expect_intact();
  EXPECT_TRUE(create_client(cluster)->get_attributes(lost_file).has_error(Error::kStale));
}

}  // namespace
}  // namespace tetherfs::cluster_test
