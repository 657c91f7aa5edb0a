// Servers join, drain, die and leave while clients run.
#include <filesystem>
#include <optional>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/config.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/cluster_map.h"
#include "protocol/features.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

// Returns the element of the status's `servers` with that id, or null.
nlohmann::json get_server_status(const TestCluster& cluster, int server) {
  const nlohmann::json status = get_status(cluster);
  for (const nlohmann::json& element : status["servers"]) {
    if (element["id"] == server) return element;
  }
  return nullptr;
}

void wait_until_settled(const TestCluster& cluster) {
  ASSERT_THAT(run_admin_command(cluster, {"status", "--wait", "--timeout-seconds=80"}),
              has_exit_status(0));
}

void expect_group_size(const TestCluster& cluster, std::size_t replica_count) {
  const nlohmann::json status = get_status(cluster);
  for (const nlohmann::json& group : status["groups"])
    EXPECT_THAT(group["servers"], SizeIs(replica_count));
}

void expect_consistent(const TestCluster& cluster) {
  EXPECT_THAT(run_admin_command(cluster, {"fsck"}), has_exit_status(0));
}

TEST(MembershipTest, ClusterGrowsToNineServersAndLosesTheOriginalThree) {
  const TestCluster cluster(3, {"--cores", "1", "--partitions=6", "--lost-server-seconds=3"});
  const SavedFiles files(cluster);
  std::optional<TestMount> mount;
  if (!find_fuse_error()) mount.emplace(cluster, "mount");
  {
    const MixLoad load(cluster);
    cluster.start({"--servers=9"});
    wait_until_settled(cluster);
    for (int server = 1; server <= 3; ++server) {
      cluster.kill_server(server);
      wait_until_settled(cluster);
      EXPECT_EQ(get_server_status(cluster, server)["membership"], "lost");
    }
  }
  EXPECT_THAT(get_status(cluster)["groups"], SizeIs(18 + 1 + 18));
  files.expect_intact();
  if (mount) files.expect_intact_on_mount(mount->get_path());
  expect_consistent(cluster);
}

TEST(MembershipTest, SingleServerGrowsToThreeReplicasAndIsThenDispensable) {
  const TestCluster cluster(1, {"--partitions=3"});
  const SavedFiles files(cluster);
  const MixLoad load(cluster);
  for (const std::size_t server_count : {2, 3}) {
    cluster.start({"--servers", std::to_string(server_count)});
    wait_until_settled(cluster);
    expect_group_size(cluster, server_count);
  }
  cluster.kill_server(1);
  files.expect_intact();
}

// The parameter is whether the script runs undrain.
class RollingRestartTest : public testing::TestWithParam<bool> {};

TEST_P(RollingRestartTest, ShowsClientsNoErrorAndEndsBalanced) {
  const TestCluster cluster(3, {"--partitions=6"});
  const MixLoad load(cluster);
  for (int server = 1; server <= 3; ++server) {
    ASSERT_THAT(run_admin_command(cluster, {"drain", std::to_string(server)}), has_exit_status(0));
    EXPECT_EQ(get_server_status(cluster, server)["leader_count"], 0);
    cluster.kill_server(server);
    cluster.start();
    if (GetParam())
      ASSERT_THAT(run_admin_command(cluster, {"undrain", std::to_string(server)}),
                  has_exit_status(0));
  }
  wait_until_settled(cluster);
  for (int server = 1; server <= 3; ++server) {
    EXPECT_TRUE(wait_until([&] {
      const nlohmann::json status = get_server_status(cluster, server);
      return status["membership"] == "active" && status["leader_count"] >= 3;
    })) << get_server_status(cluster, server);
  }
}

INSTANTIATE_TEST_SUITE_P(Undrain, RollingRestartTest, testing::Bool());

TEST(MembershipTest, DrainKeepsAMajorityAndIsReversible) {
  const TestCluster cluster(3, {"--partitions=3"});
  EXPECT_THAT(run_tetherfs({"drain", "--config", cluster.get_client_config(), "1"}),
              has_failure(1, "needs an admin key"));
  EXPECT_THAT(run_admin_command(cluster, {"drain", "4"}), has_failure(1, "there is no server 4"));
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(run_admin_command(cluster, {"drain", "--json", "1"}).output,
                HasSubstr(R"("state": "drained")"));
  }
  EXPECT_THAT(run_admin_command(cluster, {"drain", "2"}),
              has_failure(1, "would lose its majority"));
  EXPECT_THAT(run_admin_command(cluster, {"undrain", "1"}), has_output("Server 1 is active.\n"));
  EXPECT_TRUE(wait_until([&] { return get_server_status(cluster, 1)["leader_count"] > 0; }));

  cluster.kill_server(3);
  EXPECT_THAT(run_admin_command(cluster, {"drain", "1"}), has_failure(1, "server 3 is down"));
  cluster.kill_server(2);
  EXPECT_THAT(run_admin_command(cluster, {"drain", "1", "--timeout-seconds=1"}),
              has_failure(4, "no majority"));
}

TEST(MembershipTest, LostServerIsReplacedAndRejoins) {
  const TestCluster cluster(4, {"--partitions=8"});
  const SavedFiles files(cluster);
  const MixLoad load(cluster);
  ASSERT_THAT(run_admin_command(cluster, {"configure", "--lost-server-seconds=2"}),
              has_exit_status(0));
  const int control_leader = find_leader(cluster, 8);
  cluster.kill_server(control_leader);
  wait_until_settled(cluster);
  EXPECT_THAT(run_admin_command(cluster, {"status"}).output, HasSubstr("it is lost"));

  cluster.start();
  EXPECT_TRUE(
      wait_until([&] { return get_server_status(cluster, control_leader)["leader_count"] > 0; }));
  wait_until_settled(cluster);
  cluster.kill_server(control_leader % 4 + 1);
  files.expect_intact();
}

TEST(MembershipTest, OnlySafeRemovalsSucceed) {
  const TestCluster cluster(5, {"--cores", "1", "--partitions=10", "--lost-server-seconds=1000"});
  const SavedFiles files(cluster);
  const MixLoad load(cluster);
  cluster.kill_server(2);
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "1"}),
              has_failure(1, "would lose its majority, because server 2 is down"));
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "2"}), has_exit_status(0));
  // The command stops waiting, and the removal continues.
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "1", "--timeout-seconds=0.1"}),
              has_exit_status(4));
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "1", "--json"}).output,
              HasSubstr(R"("state": "removed")"));
  EXPECT_THAT(run_admin_command(cluster, {"remove-server", "3"}),
              has_failure(1, "but 2 would remain"));

  cluster.kill_server(1);
  cluster.start();
  EXPECT_FALSE(is_process_running(cluster.get_pid(1)) || is_process_running(cluster.get_pid(2)));
  EXPECT_THAT(client::load_client_config(cluster.get_client_config()).servers, SizeIs(3));
  wait_until_settled(cluster);
  files.expect_intact();
}

TEST(MembershipTest, AddServerCanBeRepeatedAndARemovedServerRefusesToStart) {
  const TestCluster cluster(3, {"--partitions=3"});
  // Supplies a free port, which stays outside the ephemeral range.
  const TestCluster port_owner(1, {"--partitions=1"});
  const std::string address = get_address(port_owner, 1);
  port_owner.stop();
  const std::filesystem::path directory = cluster.get_server_directory(4);
  const Arguments add = {"add-server", "--address", address + "@rack",
                         "--cores=1",  "--json",    directory};
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(run_admin_command(cluster, add).output, HasSubstr(R"("server": 4)"));
  }
  EXPECT_THAT(
      run_admin_command(cluster, {"add-server", "--address", get_address(cluster, 1), directory}),
      has_failure(1, "not empty"));
  EXPECT_THAT(run_admin_command(
                  cluster, {"add-server", "--address", get_address(cluster, 1), directory / "new"}),
              has_failure(1, "server 1 has that address"));
  {
    Process server(make_server_command(cluster, 4));
    wait_until_settled(cluster);
    const nlohmann::json status = get_server_status(cluster, 4);
    EXPECT_EQ(status["failure_domain"], "rack");
    EXPECT_GT(status["replica_count"], 0);
    ASSERT_THAT(run_admin_command(cluster, {"remove-server", "4"}), has_exit_status(0));
    EXPECT_TRUE(wait_until(
        [&] { return protocol::is_server_removed(read_stored_map(cluster, 4), ServerId{4}); }));
  }
  EXPECT_THAT(run_command(make_server_command(cluster, 4)), has_failure(1, "server 4 was removed"));
}

TEST(FeatureVersionTest, RisesWithTheLastServerAndThenRefusesAnOlderOne) {
  const TestCluster cluster(3, {"--partitions=3"});
  Arguments format = {"cluster", "format", cluster.get_directory(), "--cores=1", "--partitions=3"};
  for (int server = 1; server <= 3; ++server)
    format.push_back("--address=" + get_address(cluster, server));
  cluster.stop();
  std::filesystem::remove_all(cluster.get_directory());
  ASSERT_THAT(run_tetherfs(format), has_exit_status(0));
  const auto start_with_version = [&](std::uint32_t version) {
    set_config_value(cluster, 3, "feature_version", std::to_string(version));
    return run_tetherfs({"cluster", "start", cluster.get_directory()});
  };

  ASSERT_THAT(start_with_version(protocol::kMinFeatureVersion), has_exit_status(0));
  // The drain shows that the control group has polled all three servers.
  ASSERT_THAT(run_admin_command(cluster, {"drain", "3"}), has_exit_status(0));
  EXPECT_EQ(get_status(cluster)["feature_version"], protocol::kMinFeatureVersion);
  cluster.kill_server(3);
  ASSERT_THAT(start_with_version(protocol::kMaxFeatureVersion), has_exit_status(0));
  ASSERT_TRUE(wait_until([&] {
    return read_stored_map(cluster, 3).feature_version() == protocol::kMaxFeatureVersion;
  }));

  cluster.kill_server(3);
  EXPECT_THAT(start_with_version(protocol::kMinFeatureVersion),
              has_failure(1, "this server supports only version 6"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
