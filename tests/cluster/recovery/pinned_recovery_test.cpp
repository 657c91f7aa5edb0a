// A forced recovery while `feature_version` is pinned, which leaves operations half applied.
#include <chrono>
#include <memory>
#include <string>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/features.h"

namespace tetherfs::cluster_test {
namespace {

constexpr std::chrono::seconds kCommandTimeout(30);

// Partition 1 returns to a backup.
class PinnedRecoveryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.reformat_cluster({1, 2}, {"--partitions=2", "--replicas=1"});
    cluster_.set_feature_version({1, 2}, 3);
    restored_server_ = find_leader(cluster_, 1);
    ASSERT_NE(restored_server_, find_leader(cluster_, 0));
    client_ = create_client(cluster_);
  }

  void restore_partition() {
    cluster_.wait_for_resolutions();
    cluster_.kill_server(restored_server_);
    cluster_.restore_data({restored_server_});
    cluster_.start_servers({restored_server_});
    EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
                has_failure(1, "needs feature version 4"));
  }

  RestorableCluster cluster_{2, {"--partitions=2", "--replicas=1"}};
  int restored_server_ = 0;
  std::unique_ptr<BlockingClient> client_;
};

TEST_F(PinnedRecoveryTest, CreateOnADanglingEntryFailsAndDoesNotBlockItsDirectory) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  const ObjectId directory = create_top_directory(*client_, "restored", 1);
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->create_file(directory, "temporary"));
  get_value(client_->rename(directory, "temporary", kRootId, "output"));
  restore_partition();
  ASSERT_THAT(run_admin_command(cluster_, {"fsck"}).output, testing::HasSubstr("dangling_entry"));

  const TestMount mount(cluster_, "mount");
  EXPECT_THAT(run_command({"touch", mount.get_path() / "output"}, kCommandTimeout),
              has_exit_status(1));
  EXPECT_THAT(run_command({"touch", mount.get_path() / "other"}, kCommandTimeout),
              has_exit_status(0));
}

TEST_F(PinnedRecoveryTest, HalfMovedDirectoryWithARemovedParentIsListed) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  const ObjectId parent = create_top_directory(*client_, "parent", 0);
  get_value(client_->create_file(create_top_directory(*client_, "output", 1), "file"));
  get_value(client_->rename(kRootId, "output", parent, "output"));
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(parent, "output", kRootId, "output"));
  get_value(client_->remove_directory(kRootId, "parent"));
  restore_partition();
  ASSERT_THAT(run_admin_command(cluster_, {"fsck"}).output, testing::HasSubstr("link_mismatch"));

  const TestMount mount(cluster_, "mount");
  EXPECT_THAT(run_command({"ls", mount.get_path() / "output"}, kCommandTimeout),
              has_output("file\n"));
}

TEST_F(PinnedRecoveryTest, HalfAppliedRenameIsReportedAndRepairedAfterTheUpgrade) {
  const ObjectId directory = create_top_directory(*client_, "restored", 1);
  const ObjectId file = get_value(client_->create_file(kRootId, "file")).attributes.id;
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(kRootId, "file", directory, "file"));
  restore_partition();
  ASSERT_EQ(get_value(client_->get_attributes(file)).link_count, 1);
  cluster_.set_feature_version({1, 2}, protocol::kMaxFeatureVersion);
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  EXPECT_EQ(get_value(client_->lookup(directory, "file")).id, file);
  cluster_.expect_success({"fsck"});
}

}  // namespace
}  // namespace tetherfs::cluster_test
