// The scrub replaces files of the log and the store that would fail the next start.
#include <chrono>
#include <filesystem>
#include <fstream>
#include <string>
#include <tuple>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class LogScrubTest : public testing::Test {
 protected:
  static constexpr int kServerCount = 3;

  explicit LogScrubTest(const Arguments& options = {"--partitions", "1"})
      : cluster_(kServerCount, options) {}

  void create_file() {
    file_ = get_value(create_client(cluster_)->create_file(kRootId, "file", {.content = content_}))
                .attributes.id;
    for (int server = 1; server <= kServerCount; ++server) {
      ASSERT_TRUE(wait_until([&] { return find_content(server) != std::string::npos; }));
    }
  }

  [[nodiscard]] fs::path get_segment_path(int server) const {
    return cluster_.get_server_directory(server) / "data" / "wal-000000000001";
  }

  [[nodiscard]] std::size_t find_content(int server) const {
    return read_text_file(get_segment_path(server)).find(content_);
  }

  void corrupt_segment(int server, std::size_t offset) const {
    std::fstream file(get_segment_path(server), std::ios::in | std::ios::out | std::ios::binary);
    ASSERT_TRUE(file.seekp(static_cast<std::streamoff>(offset)).put('#').flush());
  }

  void corrupt_manifest(int server) const {
    for (const fs::path& path :
         fs::directory_iterator(cluster_.get_server_directory(server) / "data/store")) {
      if (!path.filename().string().starts_with("MANIFEST")) continue;
      ASSERT_TRUE(std::fstream(path, std::ios::in | std::ios::out).seekp(10).put('#').flush());
    }
  }

  void expect_file_after_restart(int running_count = kServerCount) const {
    for (int server = 1; server <= running_count; ++server) cluster_.kill_server(server);
    cluster_.start();
    EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
    for (int server = 1; server <= kServerCount; ++server) {
      EXPECT_FALSE(fs::exists(cluster_.get_server_directory(server) / "data" / "damaged-1"));
    }
  }

  const TestCluster cluster_;
  const std::string content_ = "acknowledged content";
  ObjectId file_{};
};

TEST_F(LogScrubTest, CommandRepairsTheLogsOfAllServers) {
  create_file();
  corrupt_segment(1, find_content(1));
  corrupt_segment(2, 0);
  fs::remove(get_segment_path(3));
  const CommandResult result = run_tetherfs({"scrub", "--config", cluster_.get_admin_config()});
  ASSERT_EQ(result.exit_status, 0) << result;
  expect_file_after_restart();
}

TEST_F(LogScrubTest, PeriodicScrubRepairsTheLogsOfAllServers) {
  cluster_.stop();
  for (int server = 1; server <= kServerCount; ++server) {
    set_config_value(cluster_, server, "scrub_period_seconds", "2");
  }
  cluster_.start();
  create_file();
  for (int server = 1; server <= kServerCount; ++server)
    corrupt_segment(server, find_content(server));
  for (int server = 1; server <= kServerCount; ++server) {
    ASSERT_TRUE(wait_until([&] { return !fs::exists(get_segment_path(server)); }));
  }
  expect_file_after_restart();
}

TEST_F(LogScrubTest, RepairDoesNotWaitForAnAbsentServer) {
  create_file();
  cluster_.kill_server(3);
  for (const int server : {1, 2}) corrupt_segment(server, find_content(server));
  const CommandResult result =
      run_tetherfs({"scrub", "--config", cluster_.get_admin_config(), "--timeout-seconds", "45"});
  ASSERT_EQ(result.exit_status, 1) << result;  // It lists server 3 as down.
  expect_file_after_restart(/*running_count=*/2);
}

// The parameter is a part of the name of a file that the running store does not read again.
class StoreScrubTest : public LogScrubTest, public testing::WithParamInterface<std::string> {};

TEST_P(StoreScrubTest, CorruptionStartsARecovery) {
  // The block before a table's footer, or the first record of the manifest.
  const std::streamoff offset = GetParam() == ".sst" ? -70 : 10;
  const std::ios::seekdir origin = offset < 0 ? std::ios::end : std::ios::beg;
  cluster_.stop();
  set_config_value(cluster_, 1, "wal_mebibytes", "1");
  cluster_.start();
  create_file();
  const auto client = create_client(cluster_);
  int file_count = 0;
  ASSERT_TRUE(wait_until([&] {
    get_value(client->create_file(kRootId, std::to_string(++file_count),
                                  {.content = std::string(kMaxInlineBytes, 'x')}));
    return !fs::exists(get_segment_path(1));
  }));
  const Arguments scrub = {"scrub", "--config", cluster_.get_admin_config()};
  ASSERT_EQ(run_tetherfs(scrub).exit_status, 0);
  const fs::path directory = cluster_.get_server_directory(1) / "data";
  ASSERT_FALSE(fs::exists(directory / "damaged-1"));

  for (const fs::path& path : fs::directory_iterator(directory / "store")) {
    if (path.filename().string().find(GetParam()) == std::string::npos) continue;
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset, origin).get();
    file.seekp(offset, origin).put(static_cast<char>(byte ^ 1));
  }
  std::ignore = run_tetherfs(scrub);
  ASSERT_TRUE(wait_until([&] { return fs::exists(directory / "damaged-1"); }));
  cluster_.wait_until_replicated();
  EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
}

INSTANTIATE_TEST_SUITE_P(Files, StoreScrubTest, testing::Values("MANIFEST", ".sst"));

TEST_F(LogScrubTest, TruncatedManifestStartsARecovery) {
  create_file();
  const fs::path directory = cluster_.get_server_directory(1) / "data";
  for (const fs::path& path : fs::directory_iterator(directory / "store")) {
    if (path.filename().string().starts_with("MANIFEST"))
      fs::resize_file(path, fs::file_size(path) - 1);
  }
  std::ignore = run_tetherfs({"scrub", "--config", cluster_.get_admin_config()});
  ASSERT_TRUE(wait_until([&] { return fs::exists(directory / "damaged-1"); }));
  cluster_.wait_until_replicated();
  EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
}

TEST_F(LogScrubTest, ServersWithCorruptManifestsRebuildSequentially) {
  create_file();
  for (int server = 1; server <= kServerCount; ++server) corrupt_manifest(server);
  const CommandResult result = run_tetherfs({"scrub", "--config", cluster_.get_admin_config()});
  EXPECT_EQ(result.exit_status, 1) << result;
  for (int server = 1; server <= kServerCount; ++server) {
    ASSERT_TRUE(wait_until(
        [&] { return fs::exists(cluster_.get_server_directory(server) / "data/damaged-1"); }));
  }
  cluster_.wait_until_replicated();
  EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
}

TEST_F(LogScrubTest, ScrubAndStatusReportPendingStoreCorruption) {
  create_file();
  cluster_.kill_server(3);  // Defers the rebuild of server 1.
  corrupt_manifest(1);
  const Arguments scrub = {"scrub", "--config", cluster_.get_admin_config(), "--timeout-seconds",
                           "20"};
  const CommandResult result = run_tetherfs(scrub);
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.output, testing::HasSubstr("server 1 has found corruption in its store"));
  EXPECT_THAT(get_status(cluster_)["problems"].dump(),
              testing::HasSubstr("server 1 has a corrupt store"));

  const Process third(make_server_command(cluster_, 3));
  ASSERT_TRUE(wait_until([&] { return get_status(cluster_)["state"] == "healthy"; }));
  EXPECT_TRUE(fs::exists(cluster_.get_server_directory(1) / "data/damaged-1"));
  EXPECT_EQ(run_tetherfs(scrub).exit_status, 0);
}

TEST_F(LogScrubTest, RebuildWaitsWhileAnotherServerIsDrained) {
  create_file();
  const std::string config = cluster_.get_admin_config();
  ASSERT_EQ(run_tetherfs({"drain", "3", "--config", config}).exit_status, 0);
  corrupt_manifest(1);
  ASSERT_EQ(run_tetherfs({"scrub", "--config", config}).exit_status, 1);
  const auto is_rebuilt = [&] {
    return fs::exists(cluster_.get_server_directory(1) / "data/damaged-1");
  };
  ASSERT_FALSE(wait_until(is_rebuilt, std::chrono::seconds(10)));
  ASSERT_EQ(run_tetherfs({"undrain", "3", "--config", config}).exit_status, 0);
  EXPECT_TRUE(wait_until(is_rebuilt));
  cluster_.wait_until_replicated();
}

class SingleReplicaScrubTest : public LogScrubTest {
 protected:
  SingleReplicaScrubTest() : LogScrubTest({"--partitions", "3", "--replicas", "1"}) {}
};

TEST_F(SingleReplicaScrubTest, CorruptStoreIsKeptUntilItsReplicasHaveMoved) {
  file_ = get_value(create_client(cluster_)->create_file(kRootId, "file", {.content = content_}))
              .attributes.id;
  corrupt_manifest(1);
  ASSERT_EQ(run_tetherfs({"scrub", "--config", cluster_.get_admin_config()}).exit_status, 1);
  // Each server has a slot for its rebuild every 9 s.
  ASSERT_FALSE(
      wait_until([&] { return fs::exists(cluster_.get_server_directory(1) / "data/damaged-1"); },
                 std::chrono::seconds(10)));

  const CommandResult result =
      run_tetherfs({"remove-server", "1", "--config", cluster_.get_admin_config()});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
}

TEST_F(LogScrubTest, IntactSegmentsRemain) {
  create_file();
  ASSERT_EQ(run_tetherfs({"scrub", "--config", cluster_.get_admin_config()}).exit_status, 0);
  for (int server = 1; server <= kServerCount; ++server) {
    EXPECT_TRUE(fs::exists(get_segment_path(server)));
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
