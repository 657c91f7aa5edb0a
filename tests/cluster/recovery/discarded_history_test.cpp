// Disks and maps of a discarded history never replace those of the current one.
#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/history.h"
#include "server/data_directory.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string read_history_name(const TestCluster& cluster, int server) {
  const proto::ClusterMap map = read_stored_map(cluster, server);
  return protocol::format_history_id(map.parameters(), protocol::get_history_id(map.history()));
}

CommandResult list_root(const TestCluster& cluster) {
  return run_tetherfs({"fs", "ls", "--config", cluster.get_client_config(), "/"});
}

// One backup is restored twice. The parameter is true if the second restore includes server.backup,
// so that it cannot know the first.
class SiblingHistoryTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    cluster_.stop();
    cluster_.back_up_data(servers_);
    const std::string initial_backup_file = read_text_file(get_backup_file_path(1));
    first_name_ = start_history("first");
    for (const int server : servers_) {
      fs::rename(cluster_.get_data_path(server), cluster_.get_copy_path(10 + server));
      if (GetParam()) write_text_file(get_backup_file_path(server), initial_backup_file);
    }
    second_name_ = start_history("second");
  }

  [[nodiscard]] fs::path get_backup_file_path(int server) const {
    return cluster_.get_server_directory(server) / "server.backup";
  }

  // Returns the name of a new history that has the file `file_name`, and stops the cluster.
  std::string start_history(const std::string& file_name) {
    cluster_.restore_data(servers_);
    cluster_.start_servers(servers_);
    cluster_.expect_success({"force-recovery", "--accept-data-loss"});
    get_value(create_client(cluster_)->create_file(kRootId, file_name));
    cluster_.wait_until_settled();
    cluster_.stop();
    return read_history_name(cluster_, 1);
  }

  void start_with_first_history_on(const std::vector<int>& servers) {
    for (const int server : servers) {
      fs::remove_all(cluster_.get_copy_path(server));
      fs::rename(cluster_.get_copy_path(10 + server), cluster_.get_copy_path(server));
    }
    cluster_.restore_data(servers);
    cluster_.start_servers(servers_);
  }

  void expect_only_file(const std::string& name) {
    cluster_.wait_until_settled();
    cluster_.expect_success({"scrub"});
    EXPECT_THAT(list_root(cluster_), has_output(name + "\n"));
  }

  const std::vector<int> servers_ = {1, 2, 3};
  RestorableCluster cluster_{3, {"--partitions", "1"}};
  std::string first_name_;
  std::string second_name_;
};

TEST_P(SiblingHistoryTest, MinorityIsRebuiltAndQuarantinesItsLogs) {
  start_with_first_history_on({2});
  expect_only_file("second");
  EXPECT_EQ(read_history_name(cluster_, 2), second_name_);
  EXPECT_TRUE(fs::exists(cluster_.get_data_path(2) / "damaged-1/store"));
}

TEST_P(SiblingHistoryTest, OperatorChoosesTheIntactHistory) {
  start_with_first_history_on({1, 2});
  EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
              testing::AllOf(has_failure(1, "--history " + first_name_),
                             has_failure(1, "--history " + second_name_)));
  EXPECT_THAT(run_admin_command(cluster_, {"status"}).output, HasSubstr("follows history"));
  EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--history=0"}),
              has_failure(1, "no server of the config file follows history 0"));
  cluster_.expect_success({"force-recovery", "--accept-data-loss", "--history", second_name_});
  expect_only_file("second");
}

TEST_P(SiblingHistoryTest, OperatorChoosesTheRestoredHistoryAndRepeatsTheCommand) {
  start_with_first_history_on({1, 2});
  EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--history", first_name_}).output,
              HasSubstr("server 3: discards all its logs"));
  for (int run_count = 0; run_count < 2; ++run_count) {
    cluster_.expect_success({"force-recovery", "--accept-data-loss", "--history", first_name_});
  }
  expect_only_file("first");
}

INSTANTIATE_TEST_SUITE_P(, SiblingHistoryTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Unrecorded" : "Recorded";
});

TEST(SplitClusterTest, TwoServingSiblingsStaySeparateUntilTheOperatorChooses) {
  RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.wait_until_settled();
  cluster.stop();
  for (const int server : {1, 2}) {
    cluster.start_servers({server});
    cluster.expect_success({"force-recovery", "--accept-data-loss", "--lost-server=3",
                            fmt::format("--lost-server={}", 3 - server)});
    get_value(create_client(cluster)->create_file(kRootId, std::to_string(server)));
    cluster.stop();
  }
  cluster.start_servers({1, 2});
  for (const int server : {1, 2}) {
    EXPECT_EQ(
        describe_result(create_client(cluster, server)->lookup(kRootId, std::to_string(server))),
        "success");
  }
  EXPECT_THAT(run_admin_command(cluster, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "cannot be combined"));
  cluster.expect_success(
      {"force-recovery", "--accept-data-loss", "--history", read_history_name(cluster, 2)});
  cluster.start_servers({3});
  cluster.wait_until_settled();
  cluster.kill_server(2);
  EXPECT_THAT(list_root(cluster), has_output("2\n"));
}

TEST(DiscardedMapTest, EmptyServerDoesNotDeleteTheGroupsOfARestoredNewerBackup) {
  RestorableCluster cluster(3, {"--partitions", "3"});
  const Arguments recovery = {"force-recovery", "--accept-data-loss"};
  const auto get_newer_path = [&](int server) { return cluster.get_copy_path(10 + server); };
  cluster.stop();
  cluster.back_up_data({1, 2, 3});
  cluster.start({"--servers", "4"});
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster, 1).partitions_size() == 4; }));
  cluster.wait_until_settled();
  const SavedFiles files(cluster);
  const ObjectId directory = create_top_directory(*create_client(cluster), "added", 3);
  ASSERT_EQ(get_partition(directory), GroupId{3});
  cluster.stop();
  for (const int server : {1, 2, 3, 4})
    fs::rename(cluster.get_data_path(server), get_newer_path(server));
  cluster.restore_data({1, 2, 3});
  cluster.start_servers({1, 2, 3});
  cluster.expect_success(recovery);

  cluster.stop();
  for (const int server : {1, 2, 4}) {
    fs::remove_all(cluster.get_copy_path(server));
    fs::rename(get_newer_path(server), cluster.get_copy_path(server));
  }
  cluster.restore_data({1, 2, 4});
  fs::remove_all(cluster.get_data_path(3));
  cluster.start_servers({1, 2, 3, 4});
  const std::string restored_name = read_history_name(cluster, 1);
  ASSERT_THAT(run_admin_command(cluster, recovery), has_failure(1, "--history " + restored_name));
  cluster.expect_success({"force-recovery", "--accept-data-loss", "--history", restored_name});
  cluster.wait_until_settled();
  cluster.expect_success({"fsck"});
  files.expect_intact();
  EXPECT_EQ(describe_result(create_client(cluster)->get_attributes(directory)), "success");
}

TEST(DiscardedMapTest, OneOfTwoControlReplicasAdoptsAMapWithFewerGroupsByChoice) {
  RestorableCluster cluster(2, {"--partitions", "2"});
  cluster.stop();
  cluster.back_up_data({1, 2});
  cluster.start({"--servers", "3"});
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster, 1).partitions_size() == 3; }));
  cluster.wait_until_settled();
  cluster.stop();
  const fs::path discarded_path = cluster.get_copy_path(10);
  fs::rename(cluster.get_data_path(1), discarded_path);
  cluster.restore_data({1, 2});
  cluster.start_servers({1, 2});
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  cluster.wait_until_settled();

  cluster.stop();
  fs::remove_all(cluster.get_copy_path(1));
  fs::rename(discarded_path, cluster.get_copy_path(1));
  cluster.restore_data({1});
  cluster.start_servers({1, 2});
  const std::string current_name = read_history_name(cluster, 2);
  EXPECT_THAT(run_admin_command(cluster, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "--history " + current_name));
  cluster.expect_success({"force-recovery", "--accept-data-loss", "--history", current_name});
  cluster.wait_until_settled();
  EXPECT_EQ(read_stored_map(cluster, 1).partitions_size(), 2);
}

TEST(DivergedReplicaTest, LearnersOfAForcedRecoveryAreRebuilt) {
  RestorableCluster cluster(3, {"--partitions", "1"});
  const auto restore_servers = [&](const std::vector<int>& servers) {
    cluster.restore_data(servers);
    cluster.start_servers({1, 2, 3});
    cluster.expect_success({"force-recovery", "--accept-data-loss"});
  };
  cluster.stop();
  cluster.back_up_data({1, 2, 3});
  cluster.start_servers({1, 2, 3});
  cluster.wait_until_settled();
  const SavedFiles discarded_files(cluster);
  cluster.expect_success({"scrub"});  // Flushes the stores.
  cluster.stop();
  for (const int id : {1, 2}) fs::rename(cluster.get_data_path(id), cluster.get_copy_path(10 + id));
  restore_servers({1, 2, 3});
  cluster.wait_until_settled();

  cluster.stop();
  for (const int id : {1, 2}) {
    fs::remove_all(cluster.get_copy_path(id));
    fs::rename(cluster.get_copy_path(10 + id), cluster.get_copy_path(id));
  }
  restore_servers({1, 2});
  cluster.wait_until_settled();
  cluster.expect_success({"scrub"});
  cluster.kill_server(3);
  EXPECT_THAT(list_root(cluster), has_output(""));
}

TEST(DivergedReplicaTest, OneOfTwoVotersIsRebuilt) {
  RestorableCluster cluster(2, {"--partitions", "1"});
  const Arguments recovery = {"force-recovery", "--accept-data-loss"};
  cluster.stop();
  cluster.back_up_data({1, 2});
  cluster.start_servers({1, 2});
  cluster.wait_until_settled();
  const SavedFiles discarded_files(cluster);
  cluster.expect_success({"scrub"});  // Flushes the stores.
  cluster.stop();
  const fs::path discarded_path = cluster.get_copy_path(10);
  fs::rename(cluster.get_data_path(2), discarded_path);
  cluster.restore_data({1, 2});
  cluster.start_servers({1, 2});
  cluster.expect_success(recovery);
  cluster.wait_until_settled();
  get_value(create_client(cluster)->create_file(kRootId, "current"));

  cluster.stop();
  fs::remove_all(cluster.get_copy_path(2));
  fs::rename(discarded_path, cluster.get_copy_path(2));
  cluster.restore_data({2});
  cluster.start_servers({1, 2});
  cluster.wait_until_settled();
  cluster.expect_success({"scrub"});
  EXPECT_THAT(list_root(cluster), has_output("current\n"));
}

// The parameter is true if the discarded history has a forced recovery of its own.
class RecreatedGroupTest : public testing::TestWithParam<bool> {
 protected:
  void restore_cluster(const std::vector<int>& servers) {
    cluster_.restore_data(servers);
    cluster_.start_servers(servers);
    cluster_.expect_success({"force-recovery", "--accept-data-loss"});
    cluster_.wait_until_settled();
  }

  void wait_for_added_partition() {
    ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 1).partitions_size() == 4; }));
    cluster_.wait_until_settled();
  }

  RestorableCluster cluster_{3, {"--partitions", "3"}};
};

TEST_P(RecreatedGroupTest, DiskOfTheDiscardedGroupFollowsTheIntactReplicas) {
  cluster_.stop();
  cluster_.back_up_data({1, 2, 3});
  cluster_.start({"--servers", "4"});
  ASSERT_NO_FATAL_FAILURE(wait_for_added_partition());
  cluster_.stop();
  if (GetParam()) {
    for (const int id : {1, 2, 3, 4}) server::mark_data_directory_old(cluster_.get_data_path(id));
    cluster_.start_servers({1, 2, 3, 4});
    cluster_.expect_success({"force-recovery", "--accept-data-loss"});
    cluster_.wait_until_settled();
    cluster_.stop();
  }
  const auto restored_server =
      static_cast<int>(std::ranges::min(read_stored_map(cluster_, 1).partitions(3).servers()));
  const fs::path discarded_path = cluster_.get_copy_path(10);
  fs::rename(cluster_.get_data_path(restored_server), discarded_path);
  restore_cluster({1, 2, 3});
  cluster_.expect_success({"add-server", "--address", get_address(cluster_, 4), "--cores=1",
                           cluster_.get_server_directory(5)});
  cluster_.start_servers({5});
  ASSERT_NO_FATAL_FAILURE(wait_for_added_partition());
  const ObjectId directory = create_top_directory(*create_client(cluster_), "added", 3);

  cluster_.kill_server(restored_server);
  fs::remove_all(cluster_.get_copy_path(restored_server));
  fs::rename(discarded_path, cluster_.get_copy_path(restored_server));
  cluster_.restore_data({restored_server});
  cluster_.start_servers({restored_server});
  ASSERT_NO_FATAL_FAILURE(cluster_.wait_until_settled());
  cluster_.expect_success({"drain", "5"});
  cluster_.expect_success({"scrub", "--timeout-seconds=30"});
  EXPECT_EQ(describe_result(create_client(cluster_)->get_attributes(directory)), "success");
}

INSTANTIATE_TEST_SUITE_P(Histories, RecreatedGroupTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Recovered" : "Original";
});

}  // namespace
}  // namespace tetherfs::cluster_test
