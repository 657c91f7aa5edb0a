#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

class SnapshotCommandTest : public testing::Test {
 protected:
  CommandResult run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(),
                     {"--config", cluster_.get_admin_config(), "--timeout-seconds", "80"});
    return run_tetherfs(arguments);
  }

  nlohmann::json list_snapshots() {
    return nlohmann::json::parse(
        run_tetherfs({"snapshot", "list", "--json", "--config", cluster_.get_client_config()})
            .output);
  }

  TestCluster cluster_;
};

TEST_F(SnapshotCommandTest, ListShowsTheSpaceAndEachMistakeNamesItsCause) {
  const auto client = create_client(cluster_);
  const ObjectId file = get_value(client->create_file(kRootId, "output")).attributes.id;
  ASSERT_TRUE(client->write(file, 0, make_random_bytes(4 * kMebibyte, 1)));
  EXPECT_EQ(list_snapshots(), nlohmann::json::array());
  ASSERT_THAT(run_as_admin({"snapshot", "create", "first"}), has_exit_status(0));
  ASSERT_TRUE(client->set_attributes(file, {.size = 0}));
  const nlohmann::json snapshots = list_snapshots();
  ASSERT_EQ(snapshots.size(), 1);
  EXPECT_EQ(snapshots[0]["name"], "first");
  EXPECT_EQ(snapshots[0]["state"], "ready");
  EXPECT_EQ(snapshots[0]["data_bytes"], 4 * kMebibyte);
  EXPECT_THAT(run_as_admin({"snapshot", "list"}).output, HasSubstr("first"));
  EXPECT_THAT(run_as_admin({"fsck", "--snapshot", "first"}), has_exit_status(0));

  EXPECT_THAT(run_as_admin({"snapshot", "create", "first"}), has_failure(1, "\"first\" exists"));
  EXPECT_THAT(run_as_admin({"snapshot", "create", "a/b"}), has_failure(1, "is invalid"));
  EXPECT_THAT(run_as_admin({"snapshot", "create", "\xff"}), has_failure(1, "is invalid"));
  EXPECT_THAT(run_as_admin({"snapshot", "delete", "other"}),
              has_failure(1, "no snapshot is named \"other\""));
  EXPECT_THAT(run_as_admin({"fsck", "--snapshot", "other"}),
              has_failure(1, "no snapshot is named \"other\""));
  EXPECT_THAT(
      run_tetherfs({"snapshot", "delete", "first", "--config", cluster_.get_client_config()}),
      has_failure(1, "needs the admin key"));
  EXPECT_THAT(run_as_admin({"snapshot", "delete", "first"}), has_exit_status(0));
  EXPECT_EQ(list_snapshots(), nlohmann::json::array());
}

TEST_F(SnapshotCommandTest, ScheduleKeepsItsNewestSnapshots) {
  EXPECT_THAT(run_as_admin({"snapshot", "schedule", "fast", "--every", "often", "--keep", "2"}),
              has_failure(2, "such as 30s, 1h or 7d"));
  EXPECT_THAT(run_as_admin({"snapshot", "schedule", "fast", "--every", "1s"}),
              has_failure(2, "--keep"));
  EXPECT_THAT(run_as_admin({"snapshot", "schedule", "fast", "--remove"}),
              has_failure(1, "no schedule is named"));
  ASSERT_THAT(run_as_admin({"snapshot", "schedule", "fast", "--every", "1s", "--keep", "2"}),
              has_exit_status(0));
  EXPECT_THAT(run_as_admin({"snapshot", "list"}).output,
              HasSubstr("Schedule fast: every 1s, keeps 2"));
  EXPECT_TRUE(wait_until([&] {
    const nlohmann::json snapshots = list_snapshots();
    return !snapshots.empty() && snapshots[0]["name"] != "fast-1";
  }));
  ASSERT_THAT(run_as_admin({"snapshot", "schedule", "fast", "--remove"}), has_exit_status(0));
  EXPECT_THAT(run_as_admin({"snapshot", "list"}).output, testing::Not(HasSubstr("Schedule")));
  EXPECT_GE(list_snapshots().size(), 2);
}

}  // namespace
}  // namespace tetherfs::cluster_test
