// Data directories that an earlier release wrote open whole. See fixtures/write_fixture.sh.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/xattr.h>

#include <filesystem>
#include <map>
#include <sstream>
#include <string>

#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/features.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/tls/key_authority.h"
#include "server/config.h"
#include "server/data_directory.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr int kServerCount = 3;

// Issues the keys that the archive lacks, and makes the extracted copies count as the originals.
void extract_fixture(const fs::path& archive, const fs::path& directory) {
  fs::create_directory(directory);
  ASSERT_THAT(run_command({"tar", "--extract", "--touch", "--no-same-owner", "--file", archive,
                           "--directory", directory}),
              has_exit_status(0));
  const FileSystemId file_system =
      server::load_server_config(directory / "server-1/server.toml").file_system;
  const auto authority = runtime::KeyAuthority::create(directory / "authority", file_system);
  authority.issue_key(directory / "client.key", {.role = runtime::Role::kClient});
  authority.issue_key(directory / "admin.key", {.role = runtime::Role::kAdmin});
  for (std::uint32_t id = 1; fs::exists(directory / fmt::format("server-{}", id)); ++id) {
    const fs::path path = directory / fmt::format("server-{}", id);
    authority.issue_key(path / "server.key",
                        {.role = runtime::Role::kServer, .server = ServerId{id}});
    server::DataDirectory data(path / "data", path / "server.backup", file_system, ServerId{id});
    data.record_start(data.get_disk());
  }
}

void add_data_disks(const TestCluster& cluster) {
  for (int server = 1; server <= kServerCount; ++server) {
    const fs::path directory = cluster.get_server_directory(server);
    ASSERT_GT(count_chunk_files(directory / "data"), 0);
    for (const char* name : {"disk-1", "disk-2"}) fs::create_directory(directory / name);
    ASSERT_THAT(
        run_disk_add(cluster, server,
                     {"--allow-shared-file-system", directory / "disk-1", directory / "disk-2"}),
        has_exit_status(0));
  }
}

void expect_saved_handles(const TestCluster& cluster) {
  const auto resolve_handle = [&](const std::string& handle) {
    return run_tetherfs({"handle", "resolve", "--config", cluster.get_client_config(),
                         "--timeout-seconds=60", handle});
  };
  std::istringstream lines(read_text_file(cluster.get_directory() / "expected-paths"));
  int handle_count = 0;
  for (std::string handle, path; lines >> handle >> path; ++handle_count) {
    EXPECT_THAT(resolve_handle(handle), has_output(path + "\n"));
  }
  EXPECT_EQ(handle_count, 6);
  std::string stale_handle = read_text_file(cluster.get_directory() / "stale-handle");
  absl::StripTrailingAsciiWhitespace(&stale_handle);
  EXPECT_THAT(resolve_handle(stale_handle).error_output,
              testing::HasSubstr(get_message(Error::kStale)));
}

void expect_saved_state(const TestCluster& cluster, const TestMount& mount) {
  EXPECT_THAT(
      run_command({fs::path(kFixturesDirectory) / "describe_tree.sh", mount.get_path() / "files"}),
      has_output(read_text_file(cluster.get_directory() / "expected-tree")));
  expect_saved_handles(cluster);
  EXPECT_THAT(run_admin_command(cluster, {"fsck"}), has_exit_status(0));
  EXPECT_THAT(run_admin_command(cluster, {"scrub"}), has_exit_status(0));
}

void expect_usage_of_new_project(const TestCluster& cluster, const TestMount& mount) {
  std::map<ino_t, std::uint64_t> block_counts = {{get_stat(mount.get_path() / "files").st_ino, 0}};
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(mount.get_path() / "files")) {
    struct stat attributes{};
    ASSERT_EQ(lstat(entry.path().c_str(), &attributes), 0);
    block_counts[attributes.st_ino] = S_ISDIR(attributes.st_mode) ? 0 : attributes.st_blocks;
  }
  ASSERT_THAT(run_tetherfs({"project", "create", "/files", "files", "--wait", "--config",
                            cluster.get_admin_config()}),
              has_exit_status(0));
  const CommandResult result = run_tetherfs(
      {"usage", "--project", "files", "--json", "--config", cluster.get_admin_config()});
  ASSERT_THAT(result, has_exit_status(0));
  const auto usage = nlohmann::json::parse(result.output).at(0);
  EXPECT_EQ(usage["files"], block_counts.size());
  std::uint64_t rounded_bytes = 0;
  for (const auto& [inode, block_count] : block_counts) rounded_bytes += block_count * S_BLKSIZE;
  EXPECT_LT(rounded_bytes - usage["bytes"].get<std::uint64_t>(), block_counts.size() * S_BLKSIZE);
}

// The narrowest code needs a fourth server. Data is converted only once its recovery is final.
void convert_to_stripes(const RestorableCluster& cluster, const SavedFiles& new_files) {
  cluster.start({"--servers=4"});
  cluster.expect_success({"configure", "--erasure-code=2+2", "--encode-after-seconds=0"});
  cluster.expect_success({"configure", "--fragment-collection=on"});
  EXPECT_TRUE(wait_until([&] {
    new_files.expect_intact();
    nlohmann::json status = get_status(cluster);
    return status["state"] == "healthy" && status["coding"]["replicated_bytes"] == 0;
  }));
  cluster.wait_until_settled();
  EXPECT_GT(get_status(cluster)["coding"]["stripe_count"], 0);
}

// The parameter is the name of an archive in fixtures/.
class ReleasedDataTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
    ASSERT_EQ(flock(lock_.get(), LOCK_EX), 0);
  }

  const fs::path archive_ = fs::path(kFixturesDirectory) / GetParam();

 private:
  // The servers' loopback addresses are part of their data, so this serializes the tests that
  // share a network namespace.
  const runtime::FileDescriptor lock_ = runtime::open_path("/proc/thread-self/ns/net", O_RDONLY);
};

// No control leader can raise the feature version before the recovery.
TEST_P(ReleasedDataTest, BackupIsRestoredWithoutAnUpgrade) {
  RestorableCluster cluster(kServerCount, {}, std::bind_front(extract_fixture, archive_));
  cluster.stop();
  fs::remove_all(cluster.get_directory());
  extract_fixture(archive_, cluster.get_directory());
  for (const int id : {1, 2, 3}) server::mark_data_directory_old(cluster.get_data_path(id));
  cluster.start_servers({1, 2, 3});
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  cluster.wait_until_settled();
  expect_saved_state(cluster, TestMount(cluster, "mount"));
}

TEST_P(ReleasedDataTest, KilledClusterOpensWholeAndSurvivesAForcedRecovery) {
  RestorableCluster cluster(kServerCount, {}, std::bind_front(extract_fixture, archive_));
  ASSERT_TRUE(wait_until(
      [&] { return get_status(cluster)["feature_version"] == protocol::kMaxFeatureVersion; }));
  add_data_disks(cluster);
  const SavedFiles new_files(cluster);
  expect_saved_handles(cluster);
  for (int server = 1; server <= kServerCount; ++server) {
    const fs::path directory = cluster.get_server_directory(server);
    EXPECT_TRUE(wait_until([&] { return count_chunk_files(directory / "data") == 0; }));
    EXPECT_GT(count_chunk_files(directory / "disk-1") + count_chunk_files(directory / "disk-2"), 0);
  }
  cluster.stop();
  cluster.start();
  cluster.wait_until_replicated();

  const TestMount mount(cluster, "mount");
  expect_usage_of_new_project(cluster, mount);
  expect_saved_state(cluster, mount);
  new_files.expect_intact();
  for (int server = 1; server <= kServerCount; ++server) {
    EXPECT_THAT(read_text_file(cluster.get_server_directory(server) / "server.log"),
                testing::Not(testing::HasSubstr("recover")));
  }

  cluster.stop();
  for (const int id : {1, 2, 3}) server::mark_data_directory_old(cluster.get_data_path(id));
  cluster.start_servers({1, 2, 3});
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  cluster.wait_until_settled();
  expect_saved_state(cluster, mount);
  new_files.expect_intact();

  convert_to_stripes(cluster, new_files);
  expect_saved_state(cluster, TestMount(cluster, "uncached-mount"));
  fs::remove_all(mount.get_path() / "files");
  EXPECT_THAT(run_admin_command(cluster, {"fsck"}), has_exit_status(0));
}

class ReleasedFeaturesTest : public ReleasedDataTest {};

TEST_P(ReleasedFeaturesTest, StripesTrashQuotasAclsSealsAndMarksKeepTheirEffect) {
  const RestorableCluster cluster(kServerCount + 1, {}, std::bind_front(extract_fixture, archive_));
  ASSERT_TRUE(wait_until(
      [&] { return get_status(cluster)["feature_version"] == protocol::kMaxFeatureVersion; }));
  cluster.wait_until_replicated();
  EXPECT_GT(get_status(cluster)["coding"]["stripe_count"], 0);
  const TestMount mount(cluster, "mount");
  expect_saved_state(cluster, mount);

  const fs::path features = mount.get_path() / "features";
  EXPECT_THAT(run_tetherfs({"trash", "restore", "/features/removed", "--since", "3650d", "--config",
                            cluster.get_admin_config()}),
              has_exit_status(0));
  EXPECT_EQ(read_text_file(features / "removed"), "private\n");
  EXPECT_GT(getxattr((features / "acl").c_str(), "system.posix_acl_access", nullptr, 0), 0);
  EXPECT_EQ(get_errno(unlink((features / "sealed/file").c_str())), EROFS);
  EXPECT_EQ(get_errno(rename((features / "incomplete").c_str(), (features / "output").c_str())),
            EIO);
  EXPECT_EQ(get_errno(truncate((features / "acl").c_str(), 0)), 0);
  EXPECT_THAT(run_command({"dd", "if=/dev/zero", "count=6", "conv=fsync",
                           "of=" + (features / "acl").string()}),
              has_failure(1, "quota exceeded"));
}

// Written by commits 34beb6b2 and 7d169ffa with --features.
INSTANTIATE_TEST_SUITE_P(, ReleasedFeaturesTest,
                         testing::Values("feature-version-5-features.tar.xz",
                                         "feature-version-6-features.tar.xz"));

// Written by commits 1e70493, 41a3df7, 42d504e, which also ran with --recover, 34beb6b2 and
// 7d169ffa.
INSTANTIATE_TEST_SUITE_P(, ReleasedDataTest,
                         testing::Values("release-0.1.0.tar.xz", "feature-version-3.tar.xz",
                                         "feature-version-4.tar.xz",
                                         "feature-version-4-recovered.tar.xz",
                                         "feature-version-5.tar.xz", "feature-version-6.tar.xz"));

}  // namespace
}  // namespace tetherfs::cluster_test
