// Each restore continues above the serials and map versions of every discarded history.
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <string>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "cluster/build_paths.h"
#include "cluster/cluster_access.h"
#include "cluster/command_matchers.h"
#include "cluster/known_issue.h"
#include "cluster/membership_fixture.h"
#include "cluster/restore_fixture.h"
#include "protocol/features.h"
#include "protocol/recovery_epoch.h"
#include "server/data_directory.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint64_t kSerialsPerSecond = 128'000;

// The server and the commands share a clock, which advance_clock sets forward.
class RepeatedRestoreTest : public testing::Test {
 protected:
  explicit RepeatedRestoreTest(int server_count = 1)
      : cluster_(server_count, {"--partitions", "1"}) {
    set_clock_skew(skew_path_, skew_);
    setenv("CLOCK_SKEW_FILE", skew_path_.c_str(), 1);
    putenv(preload_variable_.data());
  }
  void TearDown() override { unsetenv("LD_PRELOAD"); }

  void add_clock_skew(std::chrono::seconds duration) {
    set_clock_skew(skew_path_, skew_ += duration);
  }

  void advance_clock(std::chrono::seconds duration) {
    cluster_.stop();
    add_clock_skew(duration);
    cluster_.start_servers({1});
  }

  // Copies the whole server directory, and returns the path of the copy.
  fs::path create_backup() {
    fs::path backup = cluster_.get_copy_path(++backup_count_);
    cluster_.stop();
    EXPECT_THAT(run_command({"cp", "-a", server_directory_, backup}), has_exit_status(0));
    return backup;
  }

  void restore_backup(const fs::path& backup, const Arguments& names = {"data"}) {
    cluster_.stop();
    for (const std::string& name : names) {
      fs::remove_all(server_directory_ / name);
      EXPECT_THAT(run_command({"cp", "-a", backup / name, server_directory_}), has_exit_status(0));
    }
    cluster_.start_servers({1});
    cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  }

  ObjectId create_file(const std::string& name) {
    return get_value(create_client(cluster_)->create_file(kRootId, name)).attributes.id;
  }

  // Restores `backup` while a client that knows the current map and a new file keeps running.
  void expect_restore_above_discarded_history(const fs::path& backup) {
    const ObjectId discarded = create_file("discarded");
    const auto client = create_client(cluster_, kAnyServer, 2s);
    ASSERT_TRUE(wait_until([&] { return client->get_attributes(discarded).has_value(); }));
    const std::uint64_t discarded_version = read_stored_map(cluster_, 1).version();
    restore_backup(backup);
    EXPECT_GT(create_file("new"), discarded);
    ASSERT_GT(read_stored_map(cluster_, 1).version(), discarded_version);
    EXPECT_TRUE(wait_until([&] { return client->lookup(kRootId, "new").has_value(); }));
  }

  RestorableCluster cluster_;
  fs::path server_directory_ = cluster_.get_server_directory(1);

 private:
  fs::path skew_path_ = cluster_.get_scratch_directory() / "clock-skew";
  std::string preload_variable_ = make_preload_variable("skewed_clock");
  std::chrono::seconds skew_{};
  int backup_count_ = 0;
};

TEST_F(RepeatedRestoreTest, Version2BackupThatFollowsARecoveryContinuesAboveDiscardedSerials) {
  cluster_.reformat_cluster({1}, {"--partitions=1"});
  cluster_.set_feature_version({1}, 2);
  create_file("initial");
  restore_backup(create_backup());
  const fs::path backup = create_backup();
  advance_clock(10min);
  restore_backup(backup);
  cluster_.set_feature_version({1}, protocol::kMaxFeatureVersion);
  const ObjectId discarded = create_file("discarded");

  advance_clock(20min);
  restore_backup(backup, {"data", "server.backup"});
  EXPECT_GT(create_file("new"), discarded);
}

TEST_F(RepeatedRestoreTest, NewerBackupContinuesAboveTheSerialsOfARestoredOlderOne) {
  create_file("initial");
  const fs::path older_backup = create_backup();
  advance_clock(40min);
  create_file("later");
  const fs::path newer_backup = create_backup();
  advance_clock(1min);
  restore_backup(older_backup);
  const ObjectId discarded = create_file("discarded");

  restore_backup(newer_backup, {"data", "server.backup"});
  EXPECT_GT(create_file("new"), discarded);
}

TEST_F(RepeatedRestoreTest, FirstRecoveryLeadsTheSerialsOfAnUnmarkedRollbackByYears) {
  const std::uint64_t serial = to_underlying(create_file("initial"));
  restore_backup(create_backup());
  EXPECT_GT(to_underlying(create_file("new")),
            serial + kSerialsPerSecond * (std::chrono::years(8) / 1s));
}

TEST_F(RepeatedRestoreTest, RestoreContinuesAboveTheSerialsOfACorrectedServerClock) {
  create_file("initial");
  const fs::path backup = create_backup();
  restore_backup(backup);
  for (const std::chrono::seconds skew : {2h, 720h}) {
    advance_clock(skew);
    const ObjectId discarded = create_file("discarded");
    cluster_.stop();
    add_clock_skew(-skew);
    restore_backup(backup);
    EXPECT_GT(create_file("new"), discarded) << skew.count();
  }
}

TEST_F(RepeatedRestoreTest, RunningClientFollowsARestoreAfterALeaderClockWeeksAhead) {
  constexpr std::chrono::days kSkew(30);
  const fs::path backup = create_backup();
  restore_backup(backup);
  const std::uint64_t version = read_stored_map(cluster_, 1).version();
  advance_clock(kSkew);
  ASSERT_TRUE(wait_until([&] {
    return read_stored_map(cluster_, 1).version() > version + protocol::kRecoveryMargin;
  }));
  advance_clock(-kSkew);
  expect_restore_above_discarded_history(backup);
}

TEST_F(RepeatedRestoreTest, RunningClientFollowsARestoreAfterARecoveryWithAClockAhead) {
  const fs::path backup = create_backup();
  for (const std::chrono::seconds skew : {2h, 40 * 365 * 24h}) {
    cluster_.stop();
    add_clock_skew(skew);
    restore_backup(backup);
    advance_clock(-skew);
    ASSERT_NO_FATAL_FAILURE(expect_restore_above_discarded_history(backup)) << skew.count();
  }
}

TEST_F(RepeatedRestoreTest, CountersIncreaseDecadesAfterTheFormatTime) {
  advance_clock(std::chrono::years(57));
  create_file("initial");
  const fs::path backup = create_backup();
  cluster_.start_servers({1});
  for (int restore_count = 1; restore_count <= 3; ++restore_count) {
    ASSERT_NO_FATAL_FAILURE(expect_restore_above_discarded_history(backup)) << restore_count;
  }
}

TEST_F(RepeatedRestoreTest, RecoveryIsRefusedIfTheRecordedSerialsAreNearlyExhausted) {
  cluster_.stop();
  const FileSystemId file_system{read_stored_map(cluster_, 1).parameters().file_system_id()};
  server::raise_serial_lead(server_directory_ / "server.backup", file_system, /*lead=*/0,
                            protocol::kMaxRecoveryEpoch);
  server::mark_data_directory_old(cluster_.get_data_path(1));
  cluster_.start_servers({1});
  EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "would exhaust or reuse them"));
}

// A client whose clock is a month ahead advances the serials after each backup.
class FastClientRestoreTest : public RepeatedRestoreTest {
 protected:
  using RepeatedRestoreTest::RepeatedRestoreTest;

  ObjectId create_file_after_fast_client() {
    const fs::path skew_path = cluster_.get_scratch_directory() / "client-clock-skew";
    set_clock_skew(skew_path, std::chrono::days(30));
    const ObjectId previous_file = create_file("previous");
    EXPECT_THAT(run_command({"env", "CLOCK_SKEW_FILE=" + skew_path.string(), kTetherfsBinary, "fs",
                             "mkdir", "/directory", "--config", cluster_.get_client_config()}),
                has_exit_status(0));
    const ObjectId file = create_file("discarded");
    EXPECT_GT(to_underlying(file) - to_underlying(previous_file),
              kSerialsPerSecond * (std::chrono::days(29) / 1s));
    return file;
  }
};

TEST_F(FastClientRestoreTest, EachRestoreContinuesAboveTheDiscardedSerials) {
  const fs::path backup = create_backup();
  cluster_.start_servers({1});
  for (int restore_count = 1; restore_count <= 3; ++restore_count) {
    const ObjectId discarded = create_file_after_fast_client();
    restore_backup(backup);
    EXPECT_GT(create_file("new"), discarded) << restore_count;
    // A partition that is added later starts at this serial.
    EXPECT_GT(read_stored_map(cluster_, 1).recovery_epoch() * protocol::kMaxSerialsPerMillisecond,
              to_underlying(discarded));
  }
}

TEST_F(FastClientRestoreTest, SerialsIncreaseAfterARecoveryWithAClockYearsAhead) {
  constexpr std::chrono::years kSkew(6);
  create_file("initial");
  const fs::path backup = create_backup();
  add_clock_skew(kSkew);
  restore_backup(backup);
  advance_clock(-kSkew);
  for (int restore_count = 1; restore_count <= 4; ++restore_count) {
    const std::uint64_t discarded = to_underlying(create_file_after_fast_client());
    restore_backup(backup);
    const std::uint64_t serial = to_underlying(create_file("new"));
    EXPECT_GT(serial, discarded) << restore_count;
    EXPECT_LT(serial, discarded + kSerialsPerSecond * (24h / 1s)) << restore_count;
  }
}

using KnownIssueFastClientRestoreTest = FastClientRestoreTest;

TEST_F(KnownIssueFastClientRestoreTest, SerialsDecreaseIfEveryServerBackupIsRestored) {
  const fs::path backup = create_backup();
  restore_backup(backup);
  const ObjectId discarded = create_file_after_fast_client();
  restore_backup(backup, {"data", "server.backup"});
  expect_known_issue(create_file("new") < discarded, "the serial is below a discarded one");
}

class RunningSurvivorTest : public FastClientRestoreTest {
 protected:
  RunningSurvivorTest() : FastClientRestoreTest(3) {}
};

TEST_F(RunningSurvivorTest, RecoveryExceedsTheSerialsRecordedSinceItsStart) {
  cluster_.stop();
  cluster_.back_up_data({1, 2, 3});
  cluster_.restore_data({1, 2, 3});
  cluster_.start_servers({1, 2, 3});
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  cluster_.wait_until_settled();

  const ObjectId last_file = create_file_after_fast_client();
  cluster_.wait_until_settled();
  for (const int server : {1, 2}) cluster_.kill_server(server);
  cluster_.expect_success(
      {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
  // A partition that is added later starts at this serial.
  EXPECT_GT(read_stored_map(cluster_, 3).recovery_epoch() * protocol::kMaxSerialsPerMillisecond,
            to_underlying(last_file));
}

class KnownIssueLaggingSurvivorTest : public FastClientRestoreTest {
 protected:
  KnownIssueLaggingSurvivorTest() : FastClientRestoreTest(3) {}
};

TEST_F(KnownIssueLaggingSurvivorTest, SerialsDecreaseIfNoSurvivorSawTheFastClock) {
  cluster_.stop();
  cluster_.back_up_data({1, 2, 3});
  cluster_.restore_data({1, 2, 3});
  cluster_.start_servers({1, 2, 3});
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  cluster_.wait_until_settled();

  cluster_.kill_server(3);
  const ObjectId discarded = create_file_after_fast_client();
  cluster_.stop();
  cluster_.start_servers({3});
  cluster_.expect_success(
      {"force-recovery", "--accept-data-loss", "--lost-server=1", "--lost-server=2"});
  expect_known_issue(create_file("new") < discarded, "the serial is below a discarded one");
}

TEST_F(RepeatedRestoreTest, DocumentedCommandsRestoreALinkedDataDirectory) {
  const auto run_documented_command = [&](int index) {
    const std::string script =
        R"sh(
      command=$(grep -o 'run `[^`]*BACKUP[^`]*' "$1" | sed -n "$2s/run .//p")
      cd "$0" && test -n "$command" && eval "${command//server-I/server-1}")sh";
    EXPECT_THAT(run_command({"bash", "-c", script, cluster_.get_directory(),
                             fs::path(kExamplesDirectory) / "../docs/operations.md",
                             std::to_string(index)}),
                has_exit_status(0));
  };
  const fs::path disk = cluster_.get_scratch_directory() / "disk";
  create_file("file");
  cluster_.stop();
  fs::rename(cluster_.get_data_path(1), disk);
  fs::create_directory_symlink(disk, cluster_.get_data_path(1));
  run_documented_command(1);
  fs::remove_all(disk / "store");
  run_documented_command(2);
  EXPECT_TRUE(fs::is_symlink(cluster_.get_data_path(1)));
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1}));
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "file")), "success");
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
  ASSERT_THAT(
      run_admin_command(cluster, {"force-recovery", "--accept-data-loss", "--timeout-seconds=5"}),
      has_failure(4, "which the newest cluster map lacks"));

  cluster.stop();
  fs::remove_all(cluster.get_data_path(3));
  fs::copy_file(cluster.get_server_directory(1) / "server.backup",
                cluster.get_server_directory(3) / "server.backup",
                fs::copy_options::overwrite_existing);
  cluster.start_servers({1, 2, 3, 4});
  cluster.expect_success(recovery);
  cluster.wait_until_settled();
  cluster.expect_success({"fsck"});
  files.expect_intact();
  EXPECT_EQ(describe_result(create_client(cluster)->get_attributes(directory)), "success");
}

TEST(KnownIssueDiscardedMapTest, OneOfTwoControlReplicasNeverAdoptsAMapWithFewerGroups) {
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
  const CommandResult status =
      run_admin_command(cluster, {"status", "--wait", "--timeout-seconds=8"});
  expect_known_issue(status.exit_status == 4 && read_stored_map(cluster, 1).partitions_size() == 3,
                     "the restored server keeps the discarded map");
}

TEST(KnownIssueDivergedLearnerTest, LearnerOfAForcedRecoveryIsNotRebuilt) {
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
  const CommandResult wait =
      run_admin_command(cluster, {"status", "--wait", "--timeout-seconds=5"});
  const std::string status = run_admin_command(cluster, {"status"}).output;
  expect_known_race(wait.exit_status != 0 && status.find("has diverged") != std::string::npos,
                    "a diverged learner is not rebuilt");
}

TEST(KnownIssueDivergedVoterTest, OneOfTwoReplicasStopsItsGroups) {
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
  run_admin_command(cluster, {"status", "--wait", "--timeout-seconds=5"});
  const CommandResult result =
      run_admin_command(cluster, {"force-recovery", "--accept-data-loss", "--timeout-seconds=5"});
  const bool is_unavailable = !create_client(cluster, kAnyServer, 2s)->lookup(kRootId, "current");
  expect_known_race(
      is_unavailable && result.output.find("No group needs a forced recovery") != std::string::npos,
      "force-recovery ignores the unavailable groups");
}

class KnownIssueDiscardedTermTest : public RepeatedRestoreTest {
 protected:
  KnownIssueDiscardedTermTest() : RepeatedRestoreTest(2) {}
};

TEST_F(KnownIssueDiscardedTermTest, OneOfTwoReplicasWithALaterTermNeedsAForcedRecovery) {
  const Arguments recovery = {"force-recovery", "--accept-data-loss"};
  cluster_.stop();
  cluster_.back_up_data({1, 2});
  add_clock_skew(2h);
  cluster_.start_servers({1, 2});
  cluster_.wait_until_settled();
  create_file("discarded");
  cluster_.stop();
  add_clock_skew(-2h);
  const fs::path discarded_path = cluster_.get_copy_path(10);
  fs::rename(cluster_.get_data_path(1), discarded_path);
  cluster_.restore_data({1, 2});
  cluster_.start_servers({1, 2});
  cluster_.expect_success(recovery);
  cluster_.wait_until_settled();
  create_file("current");

  cluster_.stop();
  fs::remove_all(cluster_.get_copy_path(1));
  fs::rename(discarded_path, cluster_.get_copy_path(1));
  cluster_.restore_data({1});
  cluster_.start_servers({1, 2});
  const CommandResult status =
      run_admin_command(cluster_, {"status", "--wait", "--timeout-seconds=5"});
  cluster_.expect_success(recovery);
  cluster_.wait_until_settled();
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "current")), "success");
  expect_known_issue(status.exit_status == 4, "the groups wait for a forced recovery");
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

// Two recoveries in direct succession leave the counters ahead of the clock.
class ThirdRestoreTest : public RepeatedRestoreTest {
 protected:
  void SetUp() override {
    restore_backup(backup_);
    restore_backup(create_backup());
    discarded_ = create_file("discarded");
    client_ = create_client(cluster_, kAnyServer, 2s);
    ASSERT_TRUE(wait_until([&] { return client_->get_attributes(discarded_).has_value(); }));
  }

  fs::path backup_ = create_backup();
  ObjectId discarded_{};
  std::unique_ptr<BlockingClient> client_;
};

TEST_F(ThirdRestoreTest, RunningClientFollowsTheRestoredCluster) {
  restore_backup(backup_);
  EXPECT_GT(create_file("new"), discarded_);
  ASSERT_TRUE(wait_until([&] { return client_->lookup(kRootId, "new").has_value(); }));
  EXPECT_TRUE(
      wait_until([&] { return client_->get_attributes(discarded_).has_error(Error::kStale); }));
}

using KnownIssueThirdRestoreTest = ThirdRestoreTest;

TEST_F(KnownIssueThirdRestoreTest, CountersDecreaseIfEveryServerBackupIsRestored) {
  restore_backup(backup_, {"data", "server.backup"});
  const ObjectId file = create_file("new");
  expect_known_issue(
      file < discarded_ && client_->lookup(kRootId, "new").has_error(Error::kUnavailable),
      "the serial is below a discarded one, and the running client discards every response");
}

}  // namespace
}  // namespace tetherfs::cluster_test
