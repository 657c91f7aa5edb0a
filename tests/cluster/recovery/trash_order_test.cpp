// The trash entries of an intact partition can name a directory that a forced recovery sets back.
#include <string>

#include <gmock/gmock.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

TEST(RecoveredTrashTest, RemovalAfterAForcedRecoveryOutranksTheLostOnes) {
  RestorableCluster cluster{2, {"--partitions=2", "--replicas=1"}};
  cluster.expect_subcommand_success({"project", "create", "/", "all", "--wait"});
  const int server = find_leader(cluster, 1);
  ASSERT_NE(server, find_leader(cluster, 0));
  const ObjectId results = create_top_directory(*create_client(cluster), "results", 1);
  const auto publish_output = [&](const std::string& content) {
    const auto client = create_client(cluster);
    const ObjectId file = get_value(client->create_file(kRootId, "temporary")).attributes.id;
    get_value(client->write(file, 0, content));
    get_value(client->rename(kRootId, "temporary", results, "output"));
  };
  cluster.back_up_running_server(server);
  for (int count = 0; count < 10; ++count) publish_output("earlier");
  cluster.wait_for_resolutions();
  cluster.stop();
  cluster.restore_data({server});
  cluster.start_servers({1, 2});
  cluster.expect_success({"force-recovery", "--accept-data-loss"});

  publish_output("final");
  const auto client = create_client(cluster);
  get_value(client->unlink(results, "output"));
  cluster.expect_subcommand_success({"trash", "restore", "/results/output", "--since=1h"});
  const ObjectId file = get_value(client->lookup_path("/results/output")).id;
  EXPECT_EQ(get_value(client->read(file, 0, 100)).data, "final");
}

}  // namespace
}  // namespace tetherfs::cluster_test
