// The commands of erasure coding, on real servers and disks.
#include <filesystem>
#include <set>
#include <string>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr int kServerCount = 4;

// Each server has one data disk, and so one fragment of each stripe.
class CodedClusterTest : public DataDiskTest {
 protected:
  void start_cluster(bool makes_backup = false) {
    cluster_.emplace(kServerCount, Arguments{"--partitions=4"});
    for (int server = 1; server <= kServerCount; ++server) add_disk(server);
    if (makes_backup) {
      copy_directories("data", "backup");
      cluster_->start();
    }
    ASSERT_THAT(run_admin_command(*cluster_,
                                  {"configure", "--erasure-code=2+2", "--encode-after-seconds=0"}),
                has_output("Chunks are converted to the erasure code 2+2 after 0 s.\n"));
    write_coded_files();
  }

  void write_coded_files() {
    ASSERT_TRUE(write_files(8, 300 * kKibibyte));
    ASSERT_TRUE(wait_for_only_listed_files());
  }

  void copy_directories(const char* source, const char* target) const {
    cluster_->stop();
    for (int server = 1; server <= kServerCount; ++server) {
      const fs::path directory = cluster_->get_server_directory(server);
      fs::remove_all(directory / target);
      fs::copy(directory / source, directory / target, fs::copy_options::recursive);
    }
  }

  [[nodiscard]] bool restore_backup() const {
    copy_directories("backup", "data");
    run_tetherfs({"cluster", "start", cluster_->get_directory(), "--timeout-seconds=2"});
    return wait_until([&] {
      run_admin_command(*cluster_, {"force-recovery", "--accept-data-loss"});
      return get_status(*cluster_)["state"] == "healthy";
    });
  }

  [[nodiscard]] bool wait_for_only_listed_files() const {
    return wait_until([&] {
      const nlohmann::json status = get_status(*cluster_);
      std::size_t file_count = 0;
      for (const LoopDisk& disk : disks_) file_count += disk.count_chunk_files();
      return status["state"] == "healthy" && status["coding"]["fragment_count"] == file_count;
    });
  }
};

TEST_F(CodedClusterTest, RefusesWhatTheServersCannotHoldAndMovesFragmentsToANewDisk) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  EXPECT_THAT(run_admin_command(*cluster_, {"configure", "--erasure-code=4"}),
              has_failure(2, "expected off, or K+M"));
  EXPECT_THAT(run_admin_command(*cluster_, {"configure", "--erasure-code=11+4"}),
              has_failure(1, "the code 11+4 needs 15 servers"));
  EXPECT_THAT(run_admin_command(*cluster_, {"remove-server", "4"}),
              has_failure(1, "the code 2+2 needs 4 servers"));

  ASSERT_TRUE(write_files(16, kMaxChunkBytes));
  ASSERT_TRUE(wait_for_only_listed_files());
  const LoopDisk& new_disk = add_disk(1);
  EXPECT_TRUE(wait_until([&] { return new_disk.count_chunk_files() > 0; }));
  ASSERT_THAT(run_disk_command(*cluster_, {"remove", get_id(disks_.front())}), has_exit_status(0));
  EXPECT_EQ(disks_.front().count_chunk_files(), 0);
  EXPECT_TRUE(wait_for_only_listed_files());
  expect_intact_files();
}

TEST_F(CodedClusterTest, DiskFailCountsTheFragmentsOfRemovedDisks) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  auto disk = disks_.begin();
  for (int count = 0; count < 2; ++count) {
    const std::string id = get_id(*disk++);
    ASSERT_TRUE(
        wait_until([&] { return run_disk_command(*cluster_, {"fail", id}).exit_status == 0; }));
    ASSERT_THAT(run_disk_command(*cluster_, {"remove", id}), has_exit_status(0));
  }
  const std::string id = get_id(*disk);
  EXPECT_TRUE(wait_until([&] {
    const CommandResult result = run_disk_command(*cluster_, {"fail", id});
    return result.exit_status == 0 || testing::Value(result, has_failure(1, "stripes lack"));
  }));
  EXPECT_EQ(find_entry(*disk).at("state"), "active");
  expect_intact_files();
}

TEST_F(CodedClusterTest, FailedDiskThatIsAddedAgainRestoresLostStripes) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  for (const LoopDisk& disk : disks_) {
    if (&disk != &disks_.back()) disk.fail();
  }
  ASSERT_TRUE(wait_for_problem("stripes lack too many fragments"));
  EXPECT_THAT(run_admin_command(*cluster_, {"fsck"}).output, HasSubstr("The tree is damaged"));

  int server = 0;
  for (const LoopDisk& disk : disks_) {
    if (++server == kServerCount) break;
    ASSERT_TRUE(wait_for_state(disk, "failed"));
    disk.unmount();
    disk.mount();
    ASSERT_THAT(run_disk_add(*cluster_, server, {disk.get_path()}), has_exit_status(0));
  }
  EXPECT_TRUE(wait_for_only_listed_files());
  expect_intact_files();
}

TEST_F(CodedClusterTest, CorruptFragmentIsRepairedAfterItsDiskIsAddedAgain) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  const LoopDisk& disk = disks_.front();
  // A drained server takes no fragments, so the repair has no target.
  ASSERT_TRUE(
      wait_until([&] { return run_admin_command(*cluster_, {"drain", "1"}).exit_status == 0; }));
  for (const auto& entry : fs::recursive_directory_iterator(disk.get_path() / "chunks")) {
    if (entry.is_regular_file()) fs::resize_file(entry.path(), 1);
  }
  {
    // The command must end here, because it would repeat the scrub after the restart.
    const Process scrub(make_tetherfs_command({"scrub", "--config", cluster_->get_admin_config()}));
    ASSERT_TRUE(wait_until([&] {
      nlohmann::json coding = get_status(*cluster_)["coding"];
      return coding["missing_fragment_count"] == disk.count_chunk_files();
    }));
  }

  ASSERT_THAT(run_command({"sync", "--file-system", disk.get_path()}), has_exit_status(0));
  disk.fail();
  ASSERT_TRUE(wait_for_state(disk, "failed"));
  disk.unmount();
  disk.mount();
  ASSERT_THAT(run_disk_add(*cluster_, 1, {disk.get_path()}), has_exit_status(0));
  // A corrupt fragment counts twice until its record names the new disk.
  ASSERT_TRUE(wait_until([&] {
    return get_status(*cluster_)["coding"]["missing_fragment_count"] <= disk.count_chunk_files();
  }));
  cluster_->kill_server(1);  // The restart ends the drain.
  cluster_->start();
  ASSERT_TRUE(wait_for_only_listed_files());
  for (const auto& entry : fs::recursive_directory_iterator(disk.get_path() / "chunks")) {
    EXPECT_FALSE(entry.is_regular_file() && entry.file_size() == 1) << entry.path();
  }
  expect_intact_files();
}

TEST_F(CodedClusterTest, ForcedRecoveryRetainsUnlistedFragmentsUntilCollectionResumes) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  const std::size_t backup_file_count = files_.size();
  copy_directories("data", "backup");
  cluster_->start();
  write_coded_files();
  files_.resize(backup_file_count);
  ASSERT_TRUE(restore_backup());

  EXPECT_TRUE(wait_for_problem("unlisted fragments from before a forced recovery are retained"));
  EXPECT_THAT(run_admin_command(*cluster_, {"configure", "--fragment-collection=on"}),
              has_exit_status(0));
  EXPECT_TRUE(wait_for_only_listed_files());
  expect_intact_files();
}

TEST_F(CodedClusterTest, CodingAfterAForcedRecoveryKeepsTheFilesThatAnotherLogLists) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  const auto configure = [&](const char* option) {
    ASSERT_THAT(run_admin_command(*cluster_, {"configure", option}), has_exit_status(0));
  };
  const auto get_replicated_bytes = [&] {
    return get_status(*cluster_)["coding"]["replicated_bytes"].get<std::uint64_t>();
  };
  configure("--erasure-code=off");
  ASSERT_TRUE(write_files(8, 300 * kKibibyte));
  const std::size_t backup_file_count = files_.size();
  copy_directories("data", "backup");
  ASSERT_TRUE(restore_backup());

  const std::uint64_t backup_bytes = get_replicated_bytes();
  ASSERT_GT(backup_bytes, 0);
  ASSERT_TRUE(write_files(16, 300 * kKibibyte));
  configure("--erasure-code=2+2");
  ASSERT_TRUE(wait_until([&] { return get_replicated_bytes() <= backup_bytes; }));
  files_.resize(backup_file_count);
  ASSERT_TRUE(restore_backup()) << get_status(*cluster_)["problems"];
  expect_intact_files();

  EXPECT_THAT(run_admin_command(*cluster_, {"configure", "--erasure-code=2+2"}).output,
              testing::HasSubstr("--fragment-collection on"));
  configure("--fragment-collection=on");
  EXPECT_THAT(run_admin_command(*cluster_, {"status"}).output,
              testing::Not(testing::HasSubstr("wait until you declare")));
  EXPECT_TRUE(wait_for_only_listed_files());
  expect_intact_files();
}

TEST(RetainedStripeTest, RemovalIsRefusedUntilStripesOfAWiderCodeCanBeConverted) {
  RestorableCluster cluster(5, {"--partitions=1"});
  cluster.expect_success({"configure", "--erasure-code=3+2", "--encode-after-seconds=0"});
  const std::string content(300 * kKibibyte, 'x');
  {
    const auto client = create_client(cluster);
    ASSERT_TRUE(
        client->write(get_value(client->create_file(kRootId, "f")).attributes.id, 0, content));
  }
  ASSERT_TRUE(wait_until([&] { return get_status(cluster)["coding"]["stripe_count"] > 0; }));
  cluster.wait_until_settled();
  cluster.stop();
  const std::vector<int> servers = {1, 2, 3, 4, 5};
  cluster.back_up_data(servers);
  cluster.restore_data(servers);
  cluster.start_servers(servers);
  ASSERT_TRUE(wait_until([&] {
    run_admin_command(cluster, {"force-recovery", "--accept-data-loss"});
    return get_status(cluster)["state"] == "healthy";
  }));

  cluster.expect_success({"configure", "--erasure-code=2+2"});
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "5", "--timeout-seconds=20"}),
              testing::AllOf(has_failure(1, "--fragment-collection on"),
                             has_failure(1, "once status shows no stripes of an earlier code")));
  cluster.expect_success({"configure", "--fragment-collection=on"});
  cluster.expect_success({"remove-server", "5"});
  EXPECT_TRUE(get_value(create_client(cluster)->read_file(kRootId, "f")).data == content);
}

TEST(KnownIssueRetainedStripeTest, RemovalIsRefusedForAStripeFromAfterTheForcedRecovery) {
  RestorableCluster cluster(5, {"--partitions=1"});
  // Servers 1 and 2 share a failure domain, so they can be drained together.
  cluster.reformat_cluster({3, 4, 5},
                           {"--partitions=1", "--address=" + get_address(cluster, 1) + "@rack",
                            "--address=" + get_address(cluster, 2) + "@rack"});
  cluster.start();
  cluster.wait_until_settled();
  cluster.stop();
  const std::vector<int> servers = {1, 2, 3, 4, 5};
  cluster.back_up_data(servers);
  cluster.restore_data(servers);
  cluster.start_servers(servers);
  ASSERT_TRUE(wait_until([&] {
    run_admin_command(cluster, {"force-recovery", "--accept-data-loss"});
    return get_status(cluster)["state"] == "healthy";
  }));
  const auto repeat_command = [&](const Arguments& arguments) {
    return wait_until([&] { return run_admin_command(cluster, arguments).exit_status == 0; });
  };
  ASSERT_TRUE(repeat_command({"configure", "--erasure-code=3+2", "--encode-after-seconds=0"}));
  {
    const auto client = create_client(cluster);
    ASSERT_TRUE(client->write(get_value(client->create_file(kRootId, "f")).attributes.id, 0,
                              std::string(300 * kKibibyte, 'x')));
  }
  ASSERT_TRUE(wait_until([&] { return get_status(cluster)["coding"]["stripe_count"] > 0; }));

  // The conversion waits, because three servers cannot take four fragments.
  for (const char* server : {"1", "2"}) ASSERT_TRUE(repeat_command({"drain", server}));
  cluster.expect_success({"configure", "--erasure-code=2+2"});
  ASSERT_TRUE(
      wait_until([&] { return get_status(cluster)["coding"]["other_code_stripe_count"] > 0; }));
  const CommandResult removal =
      run_admin_command(cluster, {"remove-server", "1", "--timeout-seconds=20"});

  // The stripe is not retained: its conversion needs no --fragment-collection.
  ASSERT_TRUE(repeat_command({"undrain", "2"}));
  ASSERT_TRUE(wait_until([&] {
    nlohmann::json coding = get_status(cluster)["coding"];
    return coding["stripe_count"] > 0 && coding["other_code_stripe_count"] == 0;
  }));
  expect_known_issue(testing::Value(removal, has_failure(1, "stripes of an earlier code")),
                     "remove-server is refused");
}

// The lost server has one of the four fragments of each stripe, and the only replica of a catalog.
TEST(KnownIssueLostCatalogTest, FileIsUnreadableAlthoughThreeOfItsFragmentsAreIntact) {
  RestorableCluster cluster(4, {"--partitions=1", "--replicas=1"});
  cluster.expect_success({"configure", "--erasure-code=2+2", "--encode-after-seconds=0"});
  constexpr int kFileCount = 64;
  const std::string content(300 * kKibibyte, 'x');
  for (int index = 0; index < kFileCount; ++index) {
    const auto client = create_client(cluster);
    const ObjectId file =
        get_value(client->create_file(kRootId, std::to_string(index))).attributes.id;
    ASSERT_TRUE(client->write(file, 0, content));
  }
  ASSERT_TRUE(wait_until([&] { return get_status(cluster)["coding"]["replicated_bytes"] == 0; }));
  cluster.wait_until_settled();
  std::set<int> catalog_servers;
  const nlohmann::json groups = get_status(cluster).at("groups");
  for (const auto& group : groups) catalog_servers.insert(group.at("servers")[0].get<int>());
  for (const auto& group : groups) {
    if (group.at("kind") != "chunk") catalog_servers.erase(group.at("servers")[0].get<int>());
  }
  ASSERT_FALSE(catalog_servers.empty());

  cluster.stop();
  fs::remove_all(cluster.get_data_path(*catalog_servers.begin()));
  cluster.start_servers({1, 2, 3, 4});
  ASSERT_TRUE(wait_until([&] {
    return run_admin_command(cluster, {"force-recovery", "--accept-data-loss"}).exit_status == 0;
  }));
  const auto client = create_client(cluster);
  int lost_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const ObjectId file = get_value(client->lookup(kRootId, std::to_string(index))).id;
    const auto read = client->read(file, 0, content.size());
    ASSERT_TRUE(read || read.has_error(Error::kCorrupt)) << describe_result(read);
    lost_count += read ? 0 : 1;
  }
  ASSERT_LT(lost_count, kFileCount);
  expect_known_issue(lost_count > 0, "the stripes of a lost catalog are unreadable");
}

TEST_F(CodedClusterTest, RestoreOfABackupWithoutACodeReportsTheFragments) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(/*makes_backup=*/true));
  ASSERT_TRUE(restore_backup());
  EXPECT_TRUE(wait_for_problem("unlisted fragments from before a forced recovery are retained"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
