// The scrub replaces log segments that would fail the next start.
#include <filesystem>
#include <fstream>
#include <string>

#include <gtest/gtest.h>

#include "cluster/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class LogScrubTest : public testing::Test {
 protected:
  static constexpr int kServerCount = 3;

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

  void damage_segment(int server, std::size_t offset) const {
    std::fstream file(get_segment_path(server), std::ios::in | std::ios::out | std::ios::binary);
    ASSERT_TRUE(file.seekp(static_cast<std::streamoff>(offset)).put('#').flush());
  }

  void expect_file_after_restart() const {
    for (int server = 1; server <= kServerCount; ++server) cluster_.kill_server(server);
    cluster_.start();
    EXPECT_EQ(get_value(create_client(cluster_)->read(file_, 0, content_.size())).data, content_);
    for (int server = 1; server <= kServerCount; ++server) {
      EXPECT_FALSE(fs::exists(cluster_.get_server_directory(server) / "data" / "damaged-1"));
    }
  }

  const TestCluster cluster_{kServerCount, {"--partitions", "1"}};
  const std::string content_ = "acknowledged content";
  ObjectId file_{};
};

TEST_F(LogScrubTest, CommandRepairsTheLogsOfAllServers) {
  create_file();
  damage_segment(1, find_content(1));
  damage_segment(2, 0);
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
    damage_segment(server, find_content(server));
  for (int server = 1; server <= kServerCount; ++server) {
    ASSERT_TRUE(wait_until([&] { return !fs::exists(get_segment_path(server)); }));
  }
  expect_file_after_restart();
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
