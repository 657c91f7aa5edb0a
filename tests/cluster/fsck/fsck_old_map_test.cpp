#include <filesystem>

#include <gmock/gmock.h>

#include "base/config_file.h"
#include "base/ids.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

// The other servers refuse the revoked key of server 1, so its map stays old.
TEST(FsckOldMapTest, ChecksThePartitionsThatTheMapOfARemovedServerLacks) {
  RestorableCluster cluster(4, {"--partitions=2"});
  const std::filesystem::path old_config = cluster.get_directory() / "old.toml";
  toml::table config = toml::parse_file(cluster.get_admin_config().string());
  config["servers"].as_array()->truncate(1);
  write_config_file(old_config, config);
  // A server whose map has no feature version yet gives it to no client.
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster, 1).feature_version() > 1; }));
  cluster.kill_server(1);
  ASSERT_TRUE(wait_until(
      [&] { return run_admin_command(cluster, {"remove-server", "1"}).exit_status == 0; }));
  require_key_command(cluster, {"revoke", get_key_id(get_server_key_path(cluster, 1))});
  cluster.start({"--servers", "6"});
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster, 2).partitions_size() == 3; }));
  cluster.wait_until_settled();
  ASSERT_EQ(get_partition(create_top_directory(*create_client(cluster), "added", 2)), GroupId{2});
  cluster.start_servers({1});

  EXPECT_THAT(run_tetherfs({"fsck", "--config", old_config}).output,
              testing::MatchesRegex("objects: 2,.*The tree is consistent\\.\n"));
  EXPECT_EQ(read_stored_map(cluster, 1).partitions_size(), 2);
}

}  // namespace
}  // namespace tetherfs::cluster_test
