// A server that returns with an empty, old or corrupt disk heals, and never causes a wrong answer.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <utility>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/bench/bench_process.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr int kServer = 2;  // Its disk is the one that fails.

// Inverts one byte of each sector, in each file below `directory` whose path contains `pattern`.
void flip_bytes(const fs::path& directory, std::string_view pattern, std::size_t first_offset) {
  int file_count = 0;
  for (const fs::path& path : fs::recursive_directory_iterator(directory)) {
    if (!fs::is_regular_file(path) || path.string().find(pattern) == std::string::npos) continue;
    std::string content = read_text_file(path);
    for (std::size_t offset = first_offset; offset < content.size(); offset += 512) {
      content[offset] = static_cast<char>(~content[offset]);
    }
    std::fstream(path) << content;
    ++file_count;
  }
  EXPECT_GT(file_count, 0) << pattern;
}

class DiskRecoveryTest : public testing::Test {
 protected:
  [[nodiscard]] fs::path get_data_path(int server = kServer) const {
    return cluster_.get_server_directory(server) / "data";
  }
  [[nodiscard]] std::string read_log(int server = kServer) const {
    return read_text_file(cluster_.get_server_directory(server) / "server.log");
  }

  // Files may disappear during a copy from a running server, so the exit status is ignored.
  static void copy_directory(const fs::path& source, const fs::path& target) {
    run_command({"cp", "-a", source / ".", target});
  }

  void restore_copy() const {
    fs::remove_all(get_data_path());
    copy_directory(copy_path_, get_data_path());
  }

  // Writes a small file and one that is stored in chunks.
  void write_files() {
    const auto client = create_client(cluster_);
    for (const std::size_t size : {std::size_t{100}, std::size_t{kMebibyte}}) {
      const std::string name = std::to_string(files_.size());
      const ObjectId file = get_value(client->create_file(kRootId, name)).attributes.id;
      files_.emplace_back(file, fmt::format("{:<{}}", name, size));
      get_value(client->write(file, 0, files_.back().second));
    }
  }

  void expect_files() const {
    const auto client = create_client(cluster_);
    for (const auto& [file, content] : files_) {
      EXPECT_TRUE(get_value(client->read(file, 0, content.size())).data == content);
    }
  }

  // Runs `fail_disk`, which leaves kServer stopped, and the recovery under `bench mix`. Then the
  // recovered server must be able to stand in for another one.
  void expect_healing_under_load(const std::function<void()>& fail_disk,
                                 const std::string& expected_log) {
    write_files();
    expect_correct_run(run_bench(cluster_, {"mix", "--threads=2", "--seconds=4"}, [&] {
      fail_disk();
      cluster_.start();
    }));
    cluster_.wait_until_replicated();
    EXPECT_THAT(read_log(), HasSubstr(expected_log));
    cluster_.kill_server(1);
    expect_files();
    EXPECT_THAT(run_tetherfs({"fsck", "--config", cluster_.get_admin_config()}),
                has_exit_status(0));
  }

  // Servers 1 and 2 acknowledge files that server 3 lacks. Server 2 then loses them, and 1 is down.
  void expect_refusal_until_newest_server_returns(const std::function<void()>& fail_disk) {
    cluster_.kill_server(3);
    copy_directory(get_data_path(), copy_path_);
    write_files();
    cluster_.stop();
    fail_disk();
    Process second(make_server_command(cluster_, 2));
    const Process third(make_server_command(cluster_, 3));
    ASSERT_TRUE(wait_until([&] {
      const nlohmann::json status = get_status(cluster_);
      return status["servers"][1]["state"] == "recovering" &&
             std::ranges::all_of(status["groups"], [](const nlohmann::json& group) {
               return group["awaited_servers"] == nlohmann::json({1});
             });
    }));
    EXPECT_THAT(get_status(cluster_)["problems"].dump(), HasSubstr("waits for server 1"));
    EXPECT_EQ(describe_result(create_client(cluster_, kAnyServer, 3s)->lookup(kRootId, "0")),
              get_message(Error::kUnavailable));

    cluster_.start();
    cluster_.wait_until_replicated();
    cluster_.kill_server(1);
    expect_files();
  }

  // Starts every server, and waits until all groups report that they cannot resume.
  void start_without_majority() const {
    EXPECT_THAT(run_tetherfs({"cluster", "start", cluster_.get_directory(), "--timeout-seconds=2"}),
                has_exit_status(1));
    ASSERT_TRUE(wait_until([&] {
      const nlohmann::json status = get_status(cluster_);
      return status["problems"].dump().find(fmt::format(
                 "{0} of {0} groups unavailable: a majority of the replicas had an empty",
                 status["groups"].size())) != std::string::npos;
    }));
  }

  [[nodiscard]] CommandResult force_recovery(Arguments arguments) const {
    arguments.insert(arguments.begin(), "force-recovery");
    return run_admin_command(cluster_, std::move(arguments));
  }

  TestCluster cluster_{3, {"--partitions", "6"}};
  fs::path copy_path_ = cluster_.get_scratch_directory() / "copy";
  std::vector<std::pair<ObjectId, std::string>> files_;
};

TEST_F(DiskRecoveryTest, MissingDataDirectoryHeals) {
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        fs::remove_all(get_data_path());
      },
      "the data directory is missing or empty");
}

TEST_F(DiskRecoveryTest, CopyOfTheStoppedServerHeals) {
  cluster_.kill_server(kServer);
  copy_directory(get_data_path(), copy_path_);
  cluster_.start();
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        restore_copy();
      },
      "copied or restored");
}

TEST_F(DiskRecoveryTest, CopyOfTheRunningServerHeals) {
  expect_healing_under_load(
      [&] {
        copy_directory(get_data_path(), copy_path_);
        write_files();
        cluster_.kill_server(kServer);
        restore_copy();
      },
      "the disk may lack acknowledged data");
}

TEST_F(DiskRecoveryTest, FlippedBytesInTheLogHeal) {
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        flip_bytes(get_data_path(), "/wal-", 2078);
      },
      "the log is corrupt at offset");
  EXPECT_TRUE(fs::exists(get_data_path() / "damaged-1" / "wal-000000000001"));
}

TEST_F(DiskRecoveryTest, FlippedBytesInTheStoreHeal) {
  write_files();
  cluster_.stop();
  cluster_.start();
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        flip_bytes(get_data_path() / "store", "/store/", 5);
      },
      "cannot open the store");
  EXPECT_TRUE(fs::exists(get_data_path() / "damaged-1" / "store" / "CURRENT"));
}

TEST_F(DiskRecoveryTest, FlippedBytesInChunksAndSmallFilesHeal) {
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        for (const char* pattern : {"/chunks/", "/identity", "/cluster-map", "/disk-state"}) {
          flip_bytes(get_data_path(), pattern, 9);
        }
      },
      "is corrupt");
  EXPECT_FALSE(fs::exists(get_data_path() / "damaged-1"));
}

TEST_F(DiskRecoveryTest, CorruptionThatARunningServerFindsHealsWithoutASupervisor) {
  const auto client = create_client(cluster_);
  const ObjectId directory = create_top_directory(*client, "data", 2);
  const int leader = find_leader(cluster_, 2);
  const pid_t pid = cluster_.get_pid(leader);
  const int follower = leader % 3 + 1;
  cluster_.kill_server(follower);
  // These entries exceed the leader's cache, so it reads them back for the follower.
  const std::string content(kMaxInlineBytes, 'x');
  for (int index = 0; index < 200; ++index) {
    get_value(client->create_file(directory, std::to_string(index), {.content = content}));
  }
  cluster_.pause_server(leader);
  flip_bytes(get_data_path(leader), "/wal-", 2078);
  cluster_.resume_server(leader);
  ASSERT_TRUE(wait_until([&] { return find_leader(cluster_, 2) == leader; }));

  cluster_.start();
  ASSERT_TRUE(wait_until([&] { return fs::exists(get_data_path(leader) / "damaged-1"); }));
  cluster_.wait_until_replicated();
  EXPECT_EQ(cluster_.get_pid(leader), pid);
  EXPECT_EQ(get_value(client->get_attributes(directory)).size, 200);
}

TEST_F(DiskRecoveryTest, OthersRefuseAfterAWipe) {
  expect_refusal_until_newest_server_returns([&] { fs::remove_all(get_data_path()); });
}

TEST_F(DiskRecoveryTest, OthersRefuseAfterARestore) {
  expect_refusal_until_newest_server_returns([&] { restore_copy(); });
}

TEST_F(DiskRecoveryTest, OthersRefuseAfterARestoreOverTheExistingFiles) {
  expect_refusal_until_newest_server_returns([&] { copy_directory(copy_path_, get_data_path()); });
}

TEST_F(DiskRecoveryTest, OthersRefuseAfterAnOperatorMarksTheDisk) {
  const Arguments mark_old = {"mark-old", "--config",
                              cluster_.get_server_directory(kServer) / "server.toml"};
  EXPECT_THAT(run_tetherfs(mark_old), has_failure(1, "in use by process"));
  expect_refusal_until_newest_server_returns(
      [&] { EXPECT_THAT(run_tetherfs(mark_old), has_exit_status(0)); });
}

TEST_F(DiskRecoveryTest, PeersReportAnOlderBootCount) {
  const fs::path state_path = get_data_path() / "disk-state";
  const std::string old_state = read_text_file(state_path);
  cluster_.kill_server(kServer);
  cluster_.start();
  expect_healing_under_load(
      [&] {
        cluster_.kill_server(kServer);
        write_text_file(state_path, old_state);
        // As in the snapshot of a whole machine, no local file shows the later boot.
        fs::remove(cluster_.get_server_directory(kServer) / "server.version");
      },
      "has seen boot 2");
}

// Servers 1 and 2 acknowledge a file that server 3 lacks, and both then find their logs corrupt.
TEST_F(DiskRecoveryTest, CorruptMajorityResumesOnlyAfterConfirmationAndReusesNoId) {
  write_files();
  const ObjectId directory = create_top_directory(*create_client(cluster_), "data", 2);
  cluster_.wait_until_replicated();
  cluster_.kill_server(3);
  const ObjectId lost_file =
      get_value(create_client(cluster_)->create_file(directory, "lost")).attributes.id;
  cluster_.stop();
  for (const int server : {1, 2}) flip_bytes(get_data_path(server), "/wal-", 2078);
  start_without_majority();

  const CommandResult plan = force_recovery({});
  EXPECT_THAT(plan, has_failure(1, "add --accept-data-loss"));
  EXPECT_THAT(plan.output, HasSubstr("partition 2: resumes from the intact log of server 3"));
  EXPECT_EQ(describe_result(create_client(cluster_, kAnyServer, 1s)->lookup(directory, "lost")),
            get_message(Error::kUnavailable));

  ASSERT_THAT(force_recovery({"--accept-data-loss"}), has_exit_status(0));
  cluster_.wait_until_replicated();
  cluster_.kill_server(3);
  const auto client = create_client(cluster_);
  expect_distant_ids(get_value(client->create_file(directory, "new")).attributes.id, lost_file);
  EXPECT_EQ(describe_result(client->get_attributes(lost_file)), get_message(Error::kStale));
  expect_files();
  EXPECT_THAT(run_admin_command(cluster_, {"fsck"}), has_exit_status(0));
}

TEST_F(DiskRecoveryTest, DeadMajorityIsReplacedAfterAForcedRecovery) {
  write_files();
  cluster_.wait_until_replicated();
  EXPECT_THAT(force_recovery({"--accept-data-loss"}),
              has_output("No group needs a forced recovery.\n"));
  for (const int server : {1, 2}) cluster_.kill_server(server);
  EXPECT_THAT(get_status(cluster_)["problems"].dump(), HasSubstr("force-recovery"));
  EXPECT_THAT(force_recovery({"--accept-data-loss", "--lost-server=1"}),
              has_failure(1, "server 2 does not answer"));
  EXPECT_THAT(force_recovery({"--accept-data-loss", "--lost-server=3"}),
              has_failure(1, "server 3 is running"));
  EXPECT_THAT(run_tetherfs({"force-recovery", "--config", cluster_.get_client_config(),
                            "--lost-server=1", "--lost-server=2", "--accept-data-loss"}),
              has_failure(1, "needs an admin key"));

  ASSERT_THAT(force_recovery({"--accept-data-loss", "--lost-server=1", "--lost-server=2"}),
              has_exit_status(0));
  write_files();
  for (const char* server : {"1", "2"}) {
    EXPECT_THAT(run_admin_command(cluster_, {"remove-server", server}), has_exit_status(0));
  }
  cluster_.start({"--servers=5"});
  EXPECT_THAT(run_admin_command(cluster_, {"status", "--wait"}), has_exit_status(0));
  cluster_.kill_server(3);
  expect_files();
  EXPECT_THAT(run_admin_command(cluster_, {"fsck"}), has_exit_status(0));
}

TEST_F(DiskRecoveryTest, LostServersThatReturnDiscardTheirHistory) {
  cluster_.wait_until_replicated();
  cluster_.kill_server(3);
  get_value(create_client(cluster_)->create_file(kRootId, "lost"));
  cluster_.stop();
  const Process survivor(make_server_command(cluster_, 3));
  ASSERT_TRUE(wait_until([&] { return get_status(cluster_)["servers"][2]["state"] == "up"; }));
  ASSERT_THAT(force_recovery({"--accept-data-loss", "--lost-server=1", "--lost-server=2"}),
              has_exit_status(0));
  write_files();

  cluster_.start();
  EXPECT_THAT(run_admin_command(cluster_, {"status", "--wait"}), has_exit_status(0));
  EXPECT_EQ(describe_result(create_client(cluster_, 1)->lookup(kRootId, "lost")),
            get_message(Error::kNotFound));
  expect_files();
}

TEST_F(DiskRecoveryTest, BackupThatIsRestoredTwiceIssuesDistinctIds) {
  write_files();
  cluster_.stop();
  copy_directory(cluster_.get_directory(), copy_path_);
  ObjectId previous_file = files_.back().first;
  for (int round = 0; round < 2; ++round) {
    cluster_.stop();
    fs::remove_all(cluster_.get_directory());
    copy_directory(copy_path_, cluster_.get_directory());
    start_without_majority();
    ASSERT_THAT(force_recovery({"--accept-data-loss"}), has_exit_status(0));
    expect_files();
    const ObjectId file =
        get_value(create_client(cluster_)->create_file(kRootId, "new")).attributes.id;
    expect_distant_ids(file, std::exchange(previous_file, file));
  }
  cluster_.wait_until_replicated();
}

TEST_F(DiskRecoveryTest, ClusterWhoseDisksAreAllEmptyRestartsOnlyByForce) {
  write_files();
  cluster_.stop();
  for (const int server : {1, 2, 3}) fs::remove_all(get_data_path(server));
  start_without_majority();
  const CommandResult result = force_recovery({"--accept-data-loss"});
  ASSERT_THAT(result, has_exit_status(0));
  EXPECT_THAT(result.output, HasSubstr("the control group: resumes from the EMPTY log"));

  const ObjectId lost_file = std::exchange(files_, {}).front().first;
  write_files();
  EXPECT_EQ(describe_result(create_client(cluster_)->get_attributes(lost_file)),
            get_message(Error::kStale));
  cluster_.wait_until_replicated();
}

TEST_F(DiskRecoveryTest, RestartsAndRenamesAreNoEvidence) {
  write_files();
  cluster_.stop();
  cluster_.start();
  cluster_.kill_server(kServer);
  fs::rename(get_data_path(), copy_path_);
  fs::create_directory_symlink(copy_path_, get_data_path());
  cluster_.start();
  cluster_.wait_until_replicated();
  for (const int server : {1, 2, 3}) EXPECT_THAT(read_log(server), Not(HasSubstr("recover")));
}

TEST_F(DiskRecoveryTest, ClusterServesAfterTheOwnerAndModeOfEveryFileWereSet) {
  write_files();
  for (const int server : {1, 2, 3}) cluster_.kill_server(server);
  EXPECT_THAT(run_command({"chown", "-R", std::to_string(geteuid()), cluster_.get_directory()}),
              has_exit_status(0));
  cluster_.start();
  cluster_.stop();
  EXPECT_THAT(run_command({"chmod", "-R", "u+rw", cluster_.get_directory()}), has_exit_status(0));
  cluster_.start();
  expect_files();
  for (const int server : {1, 2, 3}) EXPECT_THAT(read_log(server), Not(HasSubstr("recover")));
}

// Returns a partition's servers, of which only the first also hosts the root, and the partition.
std::pair<std::vector<int>, std::uint32_t> find_partition_apart_from_root(
    const TestCluster& cluster) {
  const nlohmann::json groups = get_status(cluster)["groups"];
  const std::vector<int> root_servers = groups[0]["servers"];
  const auto hosts_root = [&](int server) { return std::ranges::count(root_servers, server) > 0; };
  for (std::uint32_t partition = 1;; ++partition) {
    std::vector<int> servers = groups.at(partition)["servers"];
    if (std::ranges::partition(servers, hosts_root).size() == 2) return {servers, partition};
  }
}

TEST(PartialLossTest, RecoveryRemovesTheEntryOfALostDirectory) {
  const TestCluster cluster(5, {"--partitions", "5"});
  cluster.wait_until_replicated();
  const auto [servers, partition] = find_partition_apart_from_root(cluster);
  cluster.kill_server(servers[0]);
  create_top_directory(*create_client(cluster), "lost", partition);
  cluster.stop();
  for (const int server : {servers[1], servers[2]}) {
    fs::remove_all(cluster.get_server_directory(server) / "data");
  }
  run_tetherfs({"cluster", "start", cluster.get_directory(), "--timeout-seconds=2"});
  ASSERT_TRUE(wait_until([&] {
    run_admin_command(cluster, {"force-recovery", "--accept-data-loss"});
    return get_status(cluster)["state"] == "healthy";
  }));

  EXPECT_TRUE(create_client(cluster)->lookup_entry(kRootId, "lost").has_error(Error::kNotFound));
  EXPECT_THAT(run_admin_command(cluster, {"fsck"}), has_exit_status(0));
}

}  // namespace
}  // namespace tetherfs::cluster_test
