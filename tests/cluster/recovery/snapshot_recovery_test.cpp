#include <unistd.h>

#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

nlohmann::json list_snapshots(const TestCluster& cluster) {
  return nlohmann::json::parse(
      run_tetherfs({"snapshot", "list", "--json", "--config", cluster.get_admin_config()}).output);
}

TEST(SnapshotRecoveryTest, ProjectKeyReadsACodedFileThatThePurgedTrashHadAfterAForcedRecovery) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  if (geteuid() != 0) GTEST_SKIP() << "mounting a subdirectory requires root";
  const std::vector<int> servers = {1, 2, 3, 4};
  const std::string content = make_random_bytes(2 * kMebibyte, 1);
  RestorableCluster cluster(4, {"--partitions=2", "--orphan-grace-seconds=2"});
  cluster.expect_success({"configure", "--erasure-code=2+2", "--encode-after-seconds=0"});
  const ObjectId lab = create_top_directory(*create_client(cluster), "lab", 1);
  cluster.expect_subcommand_success({"project", "create", "/lab", "lab", "--wait"});
  const auto config =
      write_config_for_key(cluster, issue_key(cluster, "lab.key", {"--project", "lab"}));
  {
    const auto client = create_client(cluster);
    ASSERT_TRUE(
        client->write(get_value(client->create_file(lab, "output")).attributes.id, 0, content));
    cluster.expect_subcommand_success({"snapshot", "create", "kept", "--timeout-seconds=80"});
    ASSERT_TRUE(client->unlink(lab, "output"));
  }
  cluster.expect_subcommand_success({"trash", "purge", "/lab", "--since", "1d"});
  ASSERT_TRUE(
      wait_until([&] { return list_snapshots(cluster)[0]["data_bytes"] == content.size(); }));
  ASSERT_TRUE(wait_until([&] { return get_status(cluster)["coding"]["stripe_count"] > 0; }));
  cluster.wait_until_settled();
  cluster.stop();
  cluster.back_up_data(servers);
  cluster.restore_data(servers);
  cluster.start_servers(servers);
  ASSERT_TRUE(wait_until([&] {
    run_tetherfs({"force-recovery", "--accept-data-loss", "--config", cluster.get_admin_config()});
    return get_status(cluster)["state"] == "healthy";
  }));
  cluster.expect_success({"configure", "--fragment-collection=on"});

  cluster.expect_subcommand_success({"snapshot", "create", "later", "--timeout-seconds=80"});
  cluster.expect_success({"fsck", "--snapshot", "kept"});
  EXPECT_EQ(list_snapshots(cluster)[0]["state"], "ready");
  {
    const TestMount member(cluster, "member", {"--config", config});
    EXPECT_TRUE(compare_bytes(read_content(member.get_path() / ".snapshots/kept/output"), content));
    EXPECT_THAT(list_names(member.get_path() / ".snapshots/later"), testing::IsEmpty());
  }
  cluster.expect_subcommand_success({"snapshot", "delete", "kept"});
  EXPECT_TRUE(wait_until([&] { return get_status(cluster)["coding"]["stripe_count"] == 0; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
