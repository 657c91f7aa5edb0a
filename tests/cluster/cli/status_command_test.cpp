#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/config.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

CommandResult run_status(const TestCluster& cluster) {
  return run_tetherfs({"status", "--config", cluster.get_admin_config()});
}

bool wait_for_state(const TestCluster& cluster, std::string_view state) {
  return wait_until([&] { return get_status(cluster)["state"] == state; });
}

TEST(StatusCommandTest, SucceedsOnlyWhileEveryGroupIsFullyReplicated) {
  const TestCluster cluster(3, {"--partitions", "6"});
  cluster.wait_until_replicated();

  cluster.kill_server(1);
  EXPECT_EQ(run_status(cluster).exit_status, 1);
  ASSERT_TRUE(wait_for_state(cluster, "degraded"));
  EXPECT_THAT(run_status(cluster).output,
              HasSubstr("server 1 at " + get_address(cluster, 1) + " does not answer"));

  cluster.pause_server(2);
  EXPECT_THAT(run_status(cluster).output, HasSubstr("13 of 13 groups unavailable"));

  cluster.stop();
  const CommandResult stopped = run_status(cluster);
  EXPECT_EQ(stopped.exit_status, 1);
  EXPECT_THAT(stopped.output, HasSubstr("no server supplied the cluster map"));

  cluster.start();
  cluster.wait_until_replicated();
}

// The move stays pending, because only one of three servers runs.
TEST(StatusCommandTest, DescribesAMoveThatAddsAndRemovesNoServer) {
  RestorableCluster cluster(3, {"--partitions", "1"});
  cluster.stop();
  proto::ClusterMap map = read_stored_map(cluster, 1);
  map.set_version(map.version() + 1);
  map.mutable_partitions(0)->mutable_move()->set_version(map.version());
  server::write_message_file(*runtime::open_posix_disk(cluster.get_data_path(1)),
                             server::kClusterMapFileName, map);
  cluster.start_servers({1});
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(run_status(cluster).output,
                          HasSubstr("partition 0: setting the voters to server "));
  })) << run_status(cluster).output;
}

TEST(StatusCommandTest, IdleClusterIsFullyReplicatedAfterEachRestart) {
  const TestCluster cluster;
  for (int round = 0; round < 9; ++round) {
    cluster.kill_server(round % 3 + 1);
    cluster.start();
    ASSERT_TRUE(wait_for_state(cluster, "healthy"));
  }
}

TEST(StatusCommandTest, JsonListsServersGroupsAndCounters) {
  const TestCluster cluster(1, {"--partitions", "2"});
  get_value(create_client(cluster)->create_file(kRootId, "file"));

  const nlohmann::json status = get_status(cluster);
  EXPECT_EQ(status["state"], "healthy");
  EXPECT_TRUE(status["problems"].empty());
  EXPECT_EQ(status["servers"][0]["leader_count"], 5);
  EXPECT_GT(status["servers"][0]["cpu_microseconds"], 0);
  EXPECT_GE(status["servers"][0]["counters"]["mutations"], 1);
  EXPECT_EQ(status["groups"][0]["object_count"], 2);
  EXPECT_EQ(status["groups"][2]["kind"], "control");
  EXPECT_EQ(status["groups"][3]["kind"], "chunk");
}

TEST(StatusCommandTest, NamesAServerOfAnotherFileSystem) {
  const TestCluster cluster(1);
  const TestCluster other_cluster(1);
  const std::filesystem::path config = cluster.get_scratch_directory() / "foreign.toml";
  client::ClientConfig foreign = client::load_client_config(other_cluster.get_client_config());
  foreign.servers.front().address = get_address(cluster, 1);
  client::write_client_config(config, foreign);

  const CommandResult result = run_tetherfs({"status", "--json", "--config", config});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(nlohmann::json::parse(result.output)["problems"][0].get<std::string>(),
              HasSubstr("another file system id"));
  EXPECT_THAT(run_tetherfs({"handle", "get", "--config", config, "/"}),
              has_failure(1, "another file system id"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
