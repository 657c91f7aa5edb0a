// The steps of "Back up and restore the cluster" in docs/recovery.md.
#include <filesystem>
#include <string>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

TEST(RestoreProcedureTest, UndoesLaterChangesAndTheRemovalOfAServer) {
  RestorableCluster cluster(4, {"--partitions", "4"});
  const SavedFiles files(cluster);
  cluster.stop();
  cluster.back_up_data({1, 2, 3, 4});
  cluster.start();
  const ObjectId later =
      get_value(create_client(cluster)->create_file(kRootId, "later")).attributes.id;
  cluster.expect_success({"remove-server", "2"});

  cluster.stop();
  cluster.restore_data({1, 2, 3, 4});
  ASSERT_NO_FATAL_FAILURE(cluster.start_servers({1, 2, 3, 4}));
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  cluster.wait_until_settled();
  cluster.expect_success({"fsck"});
  files.expect_intact();
  EXPECT_EQ(get_status(cluster)["servers"].size(), 4);
  EXPECT_TRUE(create_client(cluster)->get_attributes(later).has_error(Error::kStale));
}

TEST(RestoreProcedureTest, RemovedServerWithARevokedKeyRejoinsAfterARotation) {
  RestorableCluster cluster(4, {"--partitions", "4"});
  const SavedFiles files(cluster);
  const std::filesystem::path key_path = cluster.get_server_directory(2) / "server.key";
  cluster.stop();
  cluster.back_up_data({1, 2, 3, 4});
  cluster.start();
  cluster.expect_success({"remove-server", "2"});
  require_key_command(cluster, {"revoke", get_key_id(key_path)});

  cluster.stop();
  cluster.restore_data({1, 2, 3, 4});
  require_key_command(cluster, {"rotate", key_path});
  ASSERT_NO_FATAL_FAILURE(cluster.start_servers({1, 2, 3, 4}));
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  cluster.wait_until_settled();
  cluster.expect_success({"fsck"});
  files.expect_intact();
  EXPECT_TRUE(wait_until(
      [&] { return read_stored_map(cluster, 2).trust_policy().revoked_keys_size() == 1; }));
}

TEST(KnownIssueRevocationTest, KeyWorksAgainIfEveryRecordOfItIsRestored) {
  RestorableCluster cluster(1, {"--partitions", "1"});
  const std::filesystem::path key = issue_key(cluster, "guest.key");
  const std::filesystem::path backup_path = cluster.get_server_directory(1) / "server.backup";
  cluster.stop();
  cluster.back_up_data({1});
  const std::string old_backup = read_text_file(backup_path);
  cluster.start();
  require_key_command(cluster, {"revoke", get_key_id(key)});

  cluster.stop();
  cluster.restore_data({1});
  write_text_file(backup_path, old_backup);
  ASSERT_NO_FATAL_FAILURE(cluster.start_servers({1}));
  cluster.expect_success({"force-recovery", "--accept-data-loss"});
  const CommandResult listing =
      run_tetherfs({"fs", "ls", "--config", write_config_for_key(cluster, key), "/"});
  expect_known_issue(listing.exit_status == 0, "the revoked key is accepted");
}

}  // namespace
}  // namespace tetherfs::cluster_test
