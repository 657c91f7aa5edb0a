// A server refuses to start, or stops, rather than run on wrong or unreliable data.
#include <filesystem>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class ServerStartTest : public testing::Test {
 protected:
  ServerStartTest() { cluster_.stop(); }

  CommandResult run_server() { return run_command(make_server_command(cluster_, 1)); }

  TestCluster cluster_{2, {"--partitions", "2"}};
  fs::path config_path_ = cluster_.get_server_directory(1) / "server.toml";
  fs::path data_path_ = cluster_.get_server_directory(1) / "data";
};

TEST_F(ServerStartTest, WrongConfigIsReportedWithFileAndCause) {
  set_config_value(cluster_, 1, "cores", "0");
  const std::string message = config_path_.string() + ":1: cores: expected a value from 1";
  EXPECT_THAT(run_server(), has_failure(1, "tetherfs: " + message));
  EXPECT_THAT(run_tetherfs({"cluster", "start", cluster_.get_directory()}),
              has_failure(1, message));

  fs::copy_file(cluster_.get_client_config(), config_path_, fs::copy_options::overwrite_existing);
  EXPECT_THAT(run_server(), has_failure(1, "servers: unknown key"));
  fs::remove(config_path_);
  EXPECT_THAT(run_server(), has_failure(1, config_path_.string() + ": cannot read"));
}

TEST_F(ServerStartTest, DataDirectoryOfAnotherClusterIsRefused) {
  const TestCluster other(1);
  other.stop();
  fs::remove_all(data_path_);
  fs::copy(other.get_server_directory(1) / "data", data_path_, fs::copy_options::recursive);
  const std::string message =
      data_path_.string() + "/identity: the data directory belongs to another cluster";
  EXPECT_THAT(run_server(), has_failure(1, message));
  EXPECT_THAT(run_tetherfs({"cluster", "start", cluster_.get_directory()}),
              has_failure(1, message));
}

TEST_F(ServerStartTest, DataDirectoryOfAnotherServerIsRefused) {
  set_config_value(cluster_, 1, "data_directory", "'../server-2/data'");
  EXPECT_THAT(run_server(), has_failure(1, "belongs to server 2"));
}

TEST(SingleServerTest, LostDataIsRefusedAndTheRestStaysInPlace) {
  const TestCluster cluster(1);
  cluster.stop();
  const fs::path data_path = cluster.get_server_directory(1) / "data";
  fs::remove_all(data_path / "store");
  EXPECT_THAT(run_command(make_server_command(cluster, 1)),
              has_failure(1, "the store is missing, and no other server has a copy"));
  EXPECT_TRUE(fs::exists(data_path / "wal-000000000001"));
  fs::remove_all(data_path);
  EXPECT_THAT(run_tetherfs({"cluster", "start", cluster.get_directory()}),
              has_failure(1, "no other server has a copy"));
}

TEST_F(ServerStartTest, SecondProcessOnADataDirectoryIsRefused) {
  cluster_.start();
  EXPECT_THAT(run_server(),
              has_failure(1, fmt::format("in use by process {}", cluster_.get_pid(1))));
  cluster_.wait_until_replicated();
}

TEST(FailedSyncTest, StopsTheServerWithoutAcknowledgingTheOperation) {
  const TestCluster cluster(1);
  cluster.stop();
  const fs::path trigger = cluster.get_scratch_directory() / "trigger";
  Arguments command = make_server_command(cluster, 1);
  command.insert(command.begin(), {"env", make_preload_variable("failing_sync"),
                                   "FAILING_SYNC_TRIGGER=" + trigger.string()});
  Process server(command);
  get_value(create_client(cluster)->create_file(kRootId, "before"));

  write_text_file(trigger, "");
  EXPECT_FALSE(
      create_client(cluster, kAnyServer, std::chrono::seconds(2))->create_file(kRootId, "after"));
  EXPECT_THAT(server.wait_for_exit(), has_failure(1, "Input/output error"));

  cluster.start();
  EXPECT_EQ(describe_result(create_client(cluster)->lookup(kRootId, "before")), "success");
}

}  // namespace
}  // namespace tetherfs::cluster_test
