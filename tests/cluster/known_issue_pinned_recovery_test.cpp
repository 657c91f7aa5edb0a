// An expected failure of a forced recovery while `feature_version` is pinned.
#include <gmock/gmock.h>

#include "cluster/cluster_access.h"
#include "cluster/command_matchers.h"
#include "cluster/known_issue.h"
#include "cluster/membership_fixture.h"
#include "cluster/restore_fixture.h"

namespace tetherfs::cluster_test {
namespace {

TEST(KnownIssuePinnedRecoveryTest, HalfAppliedRenameIsNotRepairedAtFeatureVersion3) {
  RestorableCluster cluster(2, {"--partitions=2", "--replicas=1"});
  const Arguments format_command = {"cluster",
                                    "format",
                                    cluster.get_directory(),
                                    "--cores=1",
                                    "--partitions=2",
                                    "--replicas=1",
                                    "--address=" + get_address(cluster, 1),
                                    "--address=" + get_address(cluster, 2)};
  cluster.stop();
  std::filesystem::remove_all(cluster.get_directory());
  ASSERT_THAT(run_tetherfs(format_command), has_exit_status(0));
  for (const int server : {1, 2}) set_config_value(cluster, server, "feature_version", "3");
  cluster.start();
  ASSERT_TRUE(wait_until([&] { return get_status(cluster)["feature_version"] == 3; }));
  const int restored_server = find_leader(cluster, 1);
  ASSERT_NE(restored_server, find_leader(cluster, 0));
  const auto has_no_intents = [&] {
    return run_admin_command(cluster, {"fsck"}).output.find("intents: 0") != std::string::npos;
  };

  const auto client = create_client(cluster);
  const ObjectId directory = create_top_directory(*client, "restored", 1);
  const ObjectId file = get_value(client->create_file(kRootId, "file")).attributes.id;
  ASSERT_TRUE(wait_until(has_no_intents));
  cluster.stop();
  cluster.back_up_data({restored_server});
  cluster.start();
  get_value(client->rename(kRootId, "file", directory, "file"));
  ASSERT_TRUE(wait_until(has_no_intents));
  cluster.kill_server(restored_server);
  cluster.restore_data({restored_server});
  cluster.start_servers({restored_server});

  EXPECT_THAT(run_admin_command(cluster, {"force-recovery", "--accept-data-loss"}),
              has_failure(1, "needs feature version 4"));
  ASSERT_EQ(get_value(client->get_attributes(file)).link_count, 1);
  expect_known_issue(client->lookup_entry(kRootId, "file").has_error(Error::kNotFound) &&
                         client->lookup_entry(directory, "file").has_error(Error::kNotFound),
                     "the renamed file has neither its old nor its new name");
}

}  // namespace
}  // namespace tetherfs::cluster_test
