// A new cluster serves no request before it has chosen its feature version.
#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <filesystem>

#include <gmock/gmock.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/features.h"
#include "runtime/disk/posix_disk.h"
#include "server/message_file.h"

namespace tetherfs::cluster_test {
namespace {

class InitialFeatureVersionTest : public testing::Test {
 protected:
  void SetUp() override {
    Arguments format = {"cluster", "format", cluster_.get_directory(), "--cores=1",
                        "--partitions=3"};
    for (const int server : {1, 2, 3})
      format.push_back("--address=" + get_address(cluster_, server));
    cluster_.stop();
    std::filesystem::remove_all(cluster_.get_directory());
    ASSERT_THAT(run_tetherfs(format), has_exit_status(0));
  }

  std::uint32_t get_version_after_first_request() {
    get_value(create_client(cluster_)->create_file(kRootId, "file"));
    return std::max(read_stored_map(cluster_, 1).feature_version(),
                    read_stored_map(cluster_, 2).feature_version());
  }

  RestorableCluster cluster_{3, {"--partitions=3"}};
};

TEST_F(InitialFeatureVersionTest, FirstRequestHasEveryFeatureWhileAServerIsAbsent) {
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1, 2}));
  EXPECT_EQ(get_version_after_first_request(), protocol::kMaxFeatureVersion);
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({3}));
  cluster_.wait_until_replicated();
}

TEST_F(InitialFeatureVersionTest, StatusWaitsForTheVersion) {
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1, 2, 3}));
  cluster_.expect_success({"status", "--wait"});
  EXPECT_EQ(get_status(cluster_)["feature_version"], protocol::kMaxFeatureVersion);
}

TEST_F(InitialFeatureVersionTest, PinnedServersServeAndKeepTheirVersion) {
  for (const int server : {1, 2, 3}) set_config_value(cluster_, server, "feature_version", "6");
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1, 2}));
  EXPECT_EQ(get_version_after_first_request(), 6);
  ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({3}));
  EXPECT_TRUE(wait_until([&] { return get_status(cluster_)["feature_version"] == 6; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
