// Each restore and recovery of docs/recovery.md ends in a cluster that serves.
#include <chrono>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/features.h"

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

TEST(BackupRestoreTest, KeyOfALostProjectDoesNotReachALaterOne) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  const ObjectId directory = create_top_directory(*create_client(cluster), "shared", 0);
  get_value(create_client(cluster)->create_file(directory, "file", {.content = "secret"}));
  cluster.stop();
  cluster.back_up_data({1, 2, 3});
  cluster.start();
  cluster.expect_subcommand_success({"project", "create", "/shared", "guests", "--wait"});
  const fs::path config =
      write_config_for_key(cluster, issue_key(cluster, "guest.key", {"--project", "guests"}));
  const Arguments read_command = {"fs", "cat", "--config", config, "/file"};
  ASSERT_THAT(run_tetherfs(read_command), has_output("secret"));

  cluster.stop();
  cluster.restore_data({1, 2, 3});
  cluster.start_servers({1, 2, 3});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
  cluster.expect_subcommand_success({"project", "create", "/shared", "patients", "--wait"});
  EXPECT_THAT(run_tetherfs(read_command), has_failure(1, "permission denied"));
}

// Servers 3 to 5 were removed after the backup, and are restored but not started. The logs of
// servers 1 and 2 suffice for every group, but their fragments do not.
class RemovedFragmentsTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.expect_success({"configure", "--erasure-code=3+2", "--encode-after-seconds=0"});
    ASSERT_TRUE(wait_until([&] {
      // `coding` is null while the servers that answer have the earlier map.
      nlohmann::json status = get_status(cluster_);
      return status["state"] == "healthy" && status["coding"]["replicated_bytes"] == 0;
    }));
    cluster_.stop();
    cluster_.back_up_data({1, 2, 3, 4, 5});
    grow_cluster(cluster_, 8);
    const std::string config_with_servers = read_text_file(cluster_.get_admin_config());
    for (const char* server : {"3", "4", "5"}) cluster_.expect_success({"remove-server", server});

    cluster_.stop();
    cluster_.restore_data({1, 2, 3, 4, 5});
    for (const int server : {6, 7, 8}) fs::remove_all(cluster_.get_data_path(server));
    write_text_file(cluster_.get_admin_config(), config_with_servers);
    cluster_.start_servers({1, 2, 6, 7, 8});
    ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 1).last_server_id() == 8; }));
  }

  RestorableCluster cluster_{5, {"--partitions", "2", "--replicas", "5", "--cores", "1"}};
  SavedFiles files_{cluster_};
};

TEST_F(RemovedFragmentsTest, RestoreReadsThem) {
  cluster_.start_servers({3, 4, 5});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  files_.expect_intact();
}

TEST_F(RemovedFragmentsTest, RecoveryFailsUntilTheirServersStart) {
  ASSERT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "cannot rebuild the fragments of the removed server 3 and server 4"));
  cluster_.expect_success({"force-recovery", "--accept-data-loss", "--lost-server=3",
                           "--lost-server=4", "--lost-server=5"});

  cluster_.start_servers({3, 4, 5});
  // Such a server no longer reports that its disk is restored.
  ASSERT_TRUE(
      wait_until([&] { return cluster_.read_log(3).find("recovered: ") != std::string::npos; }));
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  files_.expect_intact();
}

TEST_F(RemovedFragmentsTest, OneLateServerSufficesForTheRebuild) {
  ASSERT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "cannot rebuild"));
  cluster_.start_servers({3});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  files_.expect_intact();
}

// Only server 1 has a backup, and all its replicas have moved away since.
class MovedBackupTest : public testing::Test {
 protected:
  MovedBackupTest() {
    cluster_.wait_until_replicated();
    cluster_.stop();
    cluster_.back_up_data({1});
    grow_cluster(cluster_, 4);
    lose_server(1);
  }

  void wait_for_membership(int server, const char* membership) const {
    ASSERT_TRUE(wait_until(
        [&] { return get_status(cluster_)["servers"][server - 1]["membership"] == membership; }));
  }

  void lose_server(int server) const {
    cluster_.kill_server(server);
    cluster_.expect_success({"configure", "--lost-server-seconds=2"});
    wait_for_membership(server, "lost");
    cluster_.expect_success({"configure", "--lost-server-seconds=60"});
    cluster_.wait_until_settled();
  }

  // The empty servers supply the newest map.
  void start_from_backup() {
    cluster_.stop();
    cluster_.restore_data({1});
    for (const int server : {2, 3, 4}) fs::remove_all(cluster_.get_data_path(server));
    cluster_.start_servers({1, 2, 3, 4});
  }

  RestorableCluster cluster_{3, {"--partitions", "3"}};
  SavedFiles files_{cluster_};
};

TEST_F(MovedBackupTest, GroupsResumeFromUnlistedReplicas) {
  start_from_backup();
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  files_.expect_intact();
}

TEST_F(MovedBackupTest, GroupsThatMovedBackResumeFromTheirEarlierReplicas) {
  cluster_.start_servers({1});
  wait_for_membership(1, "active");
  lose_server(2);
  start_from_backup();
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  files_.expect_intact();
}

TEST_F(MovedBackupTest, GroupsResumeFromTheBackupOfARemovedServer) {
  cluster_.expect_success({"remove-server", "1"});
  const std::string config_with_server = read_text_file(cluster_.get_admin_config());
  cluster_.start();  // Deletes server 1 from the config files.
  start_from_backup();
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 1).last_server_id() == 4; }));
  ASSERT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "the removed server 1 is running"));

  write_text_file(cluster_.get_admin_config(), config_with_server);
  cluster_.kill_server(1);
  cluster_.start_servers({1});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster_));
  EXPECT_EQ(get_status(cluster_)["servers"].size(), 3);
  cluster_.kill_server(1);
  files_.expect_intact();
}

TEST(BackupRestoreTest, StartOnAnEmptyMountPointLeavesSingleReplicasIntact) {
  RestorableCluster cluster(3, {"--partitions", "3", "--replicas", "1"});
  const SavedFiles files(cluster);
  cluster.kill_server(2);
  fs::rename(cluster.get_data_path(2), cluster.get_copy_path(2));
  fs::create_directory(cluster.get_data_path(2));
  cluster.start_servers({2});
  std::this_thread::sleep_for(std::chrono::seconds(1));

  cluster.kill_server(2);
  fs::remove_all(cluster.get_data_path(2));
  fs::rename(cluster.get_copy_path(2), cluster.get_data_path(2));
  cluster.start();
  files.expect_intact();
}

TEST(BackupRestoreTest, BackupThatIsCopiedOverNewerFilesIsKept) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  const SavedFiles files(cluster);
  cluster.stop();
  cluster.back_up_data({1, 2, 3});
  cluster.start();
  const auto client = create_client(cluster);
  const std::string content(kMaxInlineBytes, 'x');
  for (int index = 0; const int server : {1, 2, 3}) {
    while (!fs::exists(cluster.get_data_path(server) / "wal-000000000002")) {
      get_value(client->create_file(kRootId, std::to_string(++index), {.content = content}));
    }
  }

  cluster.stop();
  for (const int server : {1, 2, 3}) {
    EXPECT_THAT(run_command({"cp", "-a", cluster.get_copy_path(server) / ".",
                             cluster.get_data_path(server)}),
                has_exit_status(0));
  }
  cluster.start_servers({1, 2, 3});
  ASSERT_NO_FATAL_FAILURE(recover_cluster(cluster));
  files.expect_intact();
}

// The restore includes server.backup, so nothing records that there was a server 4.
class ForgottenServerTest : public testing::Test {
 protected:
  ForgottenServerTest() {
    cluster_.stop();
    cluster_.back_up_data({1, 2, 3});
    const std::string old_backup =
        read_text_file(cluster_.get_server_directory(1) / "server.backup");
    grow_cluster(cluster_, 4);
    const auto client = create_client(cluster_);
    for (const std::uint32_t partition : {6, 7}) {
      lost_directories_.push_back(
          create_top_directory(*client, std::to_string(partition), partition));
    }
    cluster_.wait_until_settled();

    cluster_.stop();
    cluster_.restore_data({1, 2, 3});
    for (const int server : {1, 2, 3}) {
      write_text_file(cluster_.get_server_directory(server) / "server.backup", old_backup);
    }
    cluster_.start_servers({1, 2, 3});
    recover_cluster(cluster_);
  }

  // Adds the machine of server 4 again, and returns its new id.
  [[nodiscard]] int add_server() const {
    const CommandResult result =
        run_admin_command(cluster_, {"add-server", "--json", "--address", get_address(cluster_, 4),
                                     cluster_.get_scratch_directory() / "new"});
    return nlohmann::json::parse(result.output).at("server");
  }

  RestorableCluster cluster_{3, {"--partitions", "6"}};
  std::vector<ObjectId> lost_directories_;
};

TEST_F(ForgottenServerTest, ItsDiscardedPartitionsDoNotReturn) {
  cluster_.start_servers({4});
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 4).recovery_epoch() > 0; }));
  ASSERT_GT(add_server(), 3);
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 1).partitions_size() == 8; }));
  cluster_.wait_until_settled();
  const auto client = create_client(cluster_);
  for (const ObjectId directory : lost_directories_) {
    EXPECT_EQ(describe_result(client->get_attributes(directory)), get_message(Error::kStale));
  }
  cluster_.expect_success({"fsck"});
}

using KnownIssueRestoreTest = ForgottenServerTest;

TEST_F(KnownIssueRestoreTest, ServerIdRepeatsIfEveryRecordOfItIsRestored) {
  expect_known_issue(add_server() == 4, "add-server issues the id of a forgotten server");
}

// Servers 1 and 2 return on their old data while the survivor of a forced recovery is down.
class ReturningLostServersTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until([&] {
      return read_stored_map(cluster_, 3).feature_version() == protocol::kMaxFeatureVersion;
    }));
    cluster_.kill_server(3);
    get_value(create_client(cluster_)->create_file(kRootId, "discarded"));
    cluster_.stop();
    cluster_.start_servers({3});
    cluster_.expect_success(
        {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
    informed_client_ = create_client(cluster_, kAnyServer, std::chrono::seconds(2));
    ASSERT_TRUE(wait_until([&] {
      return informed_client_->lookup(kRootId, "discarded").has_error(Error::kNotFound);
    }));
    cluster_.kill_server(3);
    cluster_.start_servers({1, 2});
    ASSERT_NE(find_leader(cluster_, 0), 3);
  }

  RestorableCluster cluster_{3, {"--partitions", "3"}};
  std::unique_ptr<BlockingClient> informed_client_;
};

TEST_F(ReturningLostServersTest, ClientThatKnowsTheRecoveryIgnoresThem) {
  EXPECT_EQ(describe_result(informed_client_->lookup(kRootId, "discarded")),
            get_message(Error::kUnavailable));
  EXPECT_FALSE(informed_client_->create_file(kRootId, "new").has_value());
  cluster_.start_servers({3});
  EXPECT_TRUE(wait_until(
      [&] { return informed_client_->lookup(kRootId, "discarded").has_error(Error::kNotFound); }));
}

using KnownIssueForcedRecoveryTest = ReturningLostServersTest;

TEST_F(KnownIssueForcedRecoveryTest, LostServersServeWhileNoOtherServerIsReachable) {
  expect_known_issue(create_client(cluster_)->lookup(kRootId, "discarded").has_value(),
                     "the lost servers serve the discarded history");
}

TEST(BackupRestoreTest, GroupOfTwoHealsAnEmptyDiskAfterAMoveAndARestart) {
  RestorableCluster cluster(3, {"--partitions", "3", "--replicas", "1"});
  cluster.convert_to_two_replicas();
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
