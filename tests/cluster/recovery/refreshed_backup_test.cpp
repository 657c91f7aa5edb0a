// A backup that is copied over an earlier one also contains the earlier log segments.
#include <filesystem>
#include <string>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFirstSegmentName = "wal-000000000001";

class RefreshedBackupTest : public testing::Test {
 protected:
  RefreshedBackupTest() {
    cluster_.stop();
    cluster_.back_up_data({1});
    set_config_value(cluster_, 1, "wal_mebibytes", "1");
    cluster_.start();
    const auto client = create_client(cluster_);
    const std::string content(kMaxInlineBytes, 'x');
    for (int index = 0; fs::exists(data_path_ / kFirstSegmentName); ++index) {
      get_value(client->create_file(kRootId, std::to_string(index), {.content = content}));
    }
  }

  void refresh_and_restore_backup() {
    cluster_.stop();
    EXPECT_THAT(run_command({"cp", "-a", data_path_ / ".", cluster_.get_copy_path(1)}),
                has_exit_status(0));
    cluster_.restore_data({1});
  }

  RestorableCluster cluster_{1, {"--partitions", "2"}};
  fs::path data_path_ = cluster_.get_data_path(1);
};

TEST_F(RefreshedBackupTest, RestoresTheLatestCopy) {
  const SavedFiles files(cluster_);
  refresh_and_restore_backup();
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1}));
  ASSERT_TRUE(fs::exists(data_path_ / "damaged-segments" / kFirstSegmentName));
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  cluster_.wait_until_settled();
  files.expect_intact();
  cluster_.expect_success({"fsck"});
}

TEST_F(RefreshedBackupTest, IsRefusedWithoutAWitness) {
  refresh_and_restore_backup();
  fs::remove(data_path_ / "witness");
  EXPECT_THAT(
      run_tetherfs({"server", "--config", cluster_.get_server_directory(1) / "server.toml"}),
      has_failure(1, "does not identify the current segments"));
  EXPECT_TRUE(fs::exists(data_path_ / kFirstSegmentName));
  EXPECT_FALSE(fs::exists(data_path_ / "damaged-segments"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
