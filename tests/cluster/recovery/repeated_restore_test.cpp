// No restore repeats an id of a discarded history or blocks a running client, whatever the clocks
// show.
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <string>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

const Arguments kWholeDirectory = {"data", "server.backup"};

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

  // The partition's next serial must also be far from that of `discarded`.
  void expect_stale_id(ObjectId discarded) {
    expect_distant_ids(create_file("new"), discarded);
    EXPECT_EQ(describe_result(create_client(cluster_)->get_attributes(discarded)),
              get_message(Error::kStale));
  }

  // A client whose clock is a month ahead advances the serials.
  ObjectId create_file_after_fast_client() {
    const fs::path skew_path = cluster_.get_scratch_directory() / "client-clock-skew";
    set_clock_skew(skew_path, std::chrono::days(30));
    create_file("previous");
    EXPECT_THAT(run_command({"env", "CLOCK_SKEW_FILE=" + skew_path.string(), kTetherfsBinary, "fs",
                             "mkdir", "/directory", "--config", cluster_.get_client_config()}),
                has_exit_status(0));
    return create_file("discarded");
  }

  RestorableCluster cluster_;
  fs::path server_directory_ = cluster_.get_server_directory(1);

 private:
  fs::path skew_path_ = cluster_.get_scratch_directory() / "clock-skew";
  std::string preload_variable_ = make_preload_variable("skewed_clock");
  std::chrono::seconds skew_{};
  int backup_count_ = 0;
};

TEST_F(RepeatedRestoreTest, BackupOfAPinnedFeatureVersionRepeatsNoId) {
  cluster_.reformat_cluster({1}, {"--partitions=1"});
  cluster_.set_feature_version({1}, 6);
  create_file("initial");
  restore_backup(create_backup());
  const fs::path backup = create_backup();
  restore_backup(backup);
  const ObjectId discarded = create_file("discarded");
  restore_backup(backup, kWholeDirectory);
  expect_stale_id(discarded);
  EXPECT_EQ(read_stored_map(cluster_, 1).feature_version(), 6);
}

TEST_F(RepeatedRestoreTest, NewerBackupRepeatsNoIdOfARestoredOlderOne) {
  create_file("initial");
  const fs::path older_backup = create_backup();
  advance_clock(40min);
  create_file("later");
  const fs::path newer_backup = create_backup();
  advance_clock(1min);
  restore_backup(older_backup);
  const ObjectId discarded = create_file("discarded");

  restore_backup(newer_backup, kWholeDirectory);
  expect_stale_id(discarded);
}

TEST_F(RepeatedRestoreTest, RunningClientFollowsEachRestoreWhateverTheClockShowed) {
  const fs::path backup = create_backup();
  for (const std::chrono::seconds skew : {0h, 2h, 720h, 57 * 365 * 24h}) {
    cluster_.stop();
    add_clock_skew(skew);
    restore_backup(backup);
    advance_clock(-skew);
    const ObjectId discarded = create_file("discarded");
    const auto client = create_client(cluster_, kAnyServer, 2s);
    ASSERT_TRUE(wait_until([&] { return client->get_attributes(discarded).has_value(); }));
    restore_backup(backup);
    expect_stale_id(discarded);
    ASSERT_TRUE(wait_until([&] { return client->lookup(kRootId, "new").has_value(); }))
        << skew.count();
    EXPECT_TRUE(
        wait_until([&] { return client->get_attributes(discarded).has_error(Error::kStale); }));
  }
}

TEST_F(RepeatedRestoreTest, RestoreOfEveryServerBackupRepeatsNoIdOfAFastClient) {
  const fs::path backup = create_backup();
  for (int restore_count = 1; restore_count <= 3; ++restore_count) {
    restore_backup(backup, kWholeDirectory);
    const ObjectId discarded = create_file_after_fast_client();
    restore_backup(backup, kWholeDirectory);
    expect_stale_id(discarded);
  }
}

TEST_F(RepeatedRestoreTest, RunningMountFollowsARecordedSiblingAndFailsForAnUnrecordedOne) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  const fs::path backup = create_backup();
  restore_backup(backup);
  const TestMount mount(cluster_, "mount");
  write_text_file(mount.get_path() / "discarded", "discarded");
  restore_backup(backup);
  write_text_file(mount.get_path() / "current", "current");
  EXPECT_THAT(run_command({"ls", mount.get_path()}, 60s), has_output("current\n"));

  restore_backup(backup, kWholeDirectory);
  EXPECT_THAT(run_command({"mkdir", mount.get_path() / "new"}, 60s),
              has_failure(1, "Protocol error"));
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "new")),
            get_message(Error::kNotFound));
}

class LaggingSurvivorTest : public RepeatedRestoreTest {
 protected:
  LaggingSurvivorTest() : RepeatedRestoreTest(3) {}
};

TEST_F(LaggingSurvivorTest, RecoveryRepeatsNoIdOfAFastClientThatTheSurvivorHasMissed) {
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
  expect_stale_id(discarded);
}

TEST_F(RepeatedRestoreTest, DocumentedCommandsRestoreALinkedDataDirectory) {
  const auto run_documented_command = [&](int index) {
    const std::string script =
        R"sh(
      command=$(grep -o 'run `[^`]*BACKUP[^`]*' "$1" | sed -n "$2s/run .//p")
      cd "$0" && test -n "$command" && eval "${command//server-I/server-1}")sh";
    EXPECT_THAT(
        run_command({"bash", "-c", script, cluster_.get_directory(),
                     fs::path(kExamplesDirectory) / "../docs/recovery.md", std::to_string(index)}),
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

class DiscardedTermTest : public RepeatedRestoreTest {
 protected:
  DiscardedTermTest() : RepeatedRestoreTest(2) {}
};

TEST_F(DiscardedTermTest, OneOfTwoReplicasWhoseClockWasAheadFollowsTheOther) {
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
  cluster_.wait_until_settled();
  EXPECT_EQ(describe_result(create_client(cluster_)->lookup(kRootId, "current")), "success");
}

}  // namespace
}  // namespace tetherfs::cluster_test
